"""Plays a cut of peak.json, and writes each role's sampled stacks in the folded form that flame graphs take.

Run it as root, with Debian's linux-perf. The figure after each stack is in µs a question.

    python3 experiments/cpu/stacks.py bin peak:2400:80:15 FOLDER
    python3 experiments/cpu/stacks.py top FOLDER/relay
"""

import bisect
import collections
import itertools
import json
import os
import pathlib
import re
import subprocess
import sys

from cuts import cut, show

HERTZ, SECONDS = 1999, 8
PLUMBING = re.compile(r"runtime|syscall|linux\.|unix\.|poll\.|net\.|os\.|sync\.|time\.|maps\.|k:|.*(gowrap|func\d|-fm)")


def output(*command: str) -> str:
    return subprocess.run(command, capture_output=True, text=True, errors="replace", check=True).stdout


def roles(session: int) -> dict[int, str]:
    """Names the servers that descend from a process."""
    found = {}
    for children in pathlib.Path(f"/proc/{session}/task").glob("*/children"):
        for pid in map(int, children.read_text().split()):
            argv = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if "node" in os.path.basename(argv[0]):
                found[pid] = "node"
            elif "--config" in argv:
                found[pid] = argv[argv.index("--config") - 1]
            found |= roles(pid)
    return found


def fold(programs: str, data: pathlib.Path, pids: dict[int, str], rate: int) -> None:
    # A node runs a copy of the drill's program in memory, in which perf finds no symbols and gives offsets.
    table = [
        row.split(None, 2)
        for row in output("go", "tool", "nm", "-n", f"{programs}/blindlot-drill").split("\n")
        if " T " in row or " t " in row
    ]
    starts = [int(row[0], 16) - 0x400000 for row in table]

    def name(line: str) -> str:
        address, symbol = line.split(None, 1)
        if symbol == "[unknown]" and len(address) < 9:
            symbol = table[bisect.bisect(starts, int(address, 16)) - 1][2]
        return "k:" * (len(address) == 16) + re.sub(r"^.*/|[(*)]|\.abi0", "", re.sub(r"\[.*\]", "", symbol))

    stacks: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    for sample in output("perf", "script", "-i", str(data), "--no-inline", "-F", "pid,ip,sym").split("\n\n"):
        pid, *frames = sample.strip().split("\n")
        if frames and int(pid) in pids:
            stacks[pids[int(pid)]][";".join(map(name, reversed(frames)))] += 1e6 / (HERTZ * SECONDS * rate)
    for role, counts in stacks.items():
        data.with_name(role).write_text("".join(f"{stack} {us:.3f}\n" for stack, us in counts.items()))


def play(programs: str, argument: str, folder: pathlib.Path) -> None:
    name, *sizes = argument.split(":")
    folder.mkdir(parents=True)
    workload, report, data = folder / "cut.json", folder / "report.json", folder / "perf.data"
    workload.write_text(json.dumps(cut(name, *map(int, sizes))))
    command = [
        f"{programs}/blindlot-drill",
        "run",
        workload,
        "--scale",
        "one_machine",
        "--probes",
        "0.05",
        "--report",
        report,
    ]
    pids: dict[int, str] = {}
    with subprocess.Popen(
        [str(word) for word in command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as drill:
        assert drill.stdout
        for line in drill.stdout:
            if f" of {sizes[-1]} s" in line and not pids:
                pids = roles(drill.pid)
                cores = ",".join(map(str, os.sched_getaffinity(0)))
                output(
                    "perf",
                    "record",
                    "-C",
                    cores,
                    "-g",
                    "-e",
                    "cpu-clock",
                    "-F",
                    str(HERTZ),
                    "-o",
                    str(data),
                    "sleep",
                    str(SECONDS),
                )
    fold(programs, data, pids, int(sizes[0]))
    data.unlink()
    show(json.loads(report.read_text()))


def top(path: pathlib.Path) -> None:
    """Prints the dearest functions, with all that they call. A caller that adds little to one callee is left out."""
    within: dict[str, float] = collections.defaultdict(float)
    calls: dict[tuple[str, str], float] = collections.defaultdict(float)
    for line in path.read_text().splitlines():
        stack, us = line.rsplit(" ", 1)
        frames = stack.split(";")
        own = [
            f
            for f in frames
            if not PLUMBING.match(f)
            or re.search(r"mallocgc$|newstack|sysmon|findRunnable|gcBgMarkWorker$|k:.*page_fault", f)
        ]
        for name in {*own, path.name, *["kernel"] * frames[-1].startswith("k:")}:
            within[name] += float(us)
        for call in set(itertools.pairwise(own)):
            calls[call] += float(us)
    passing = {
        caller
        for (caller, callee), us in calls.items()
        if caller != callee and us > 0.9 * within[caller] and not PLUMBING.match(callee)
    }
    dearest = sorted(within.items(), key=lambda item: -item[1])[:400]
    print(*(f"{name}={us:.0f}" for name, us in dearest if name not in passing))


if sys.argv[1] == "top":
    top(pathlib.Path(sys.argv[2]))
else:
    play(sys.argv[1], sys.argv[2], pathlib.Path(sys.argv[3]))
