#!/usr/bin/env python3
"""Holds real log replicas under simulated platforms and gateways, and times faults of their leader.

usage: storm.py TEST_BINARY BIN_DIR OUT_DIR PLATFORMS STEP...

TEST_BINARY is from `go test -c ./e2e`. Run this in a network namespace of its own, whose connections it counts.
Widen net.ipv4.ip_local_port_range there, since all platforms share one address.
REPLICA_CORES (such as "0;1;2") and OTHER_CORES (such as "3-7") keep the replicas off the simulators' cores.
With CACHED=false the platforms fetch their binaries. They serve none to each other, so 10,000 take very long.

steps:
  watch:SECONDS[:NAME]  print the load; with NAME, also keep each replica's CPU and heap profile in OUT_DIR
  gateways:N            start that many simulated gateways
  kill, restart[:DIR]   kill the leader; start it again, perhaps from another folder of programs
  stop                  end the leader with SIGTERM, so that it hands over
  pause:SECONDS         stop the leader's process for a while
  roll, half, rolled    start a rollout; watch until half of the seats have moved; watch until it has ended
"""

import datetime
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import TypedDict


class Replica(TypedDict):
    """A row of processes.json, with the replica's cores and its log."""

    name: str
    pid: int
    admin: str
    argv: list[str]
    cores: str
    log: Path


class Event(TypedDict):
    """The fields of the replicas' log lines that are read here. Each line has only some."""

    time: str
    server: str
    term: int
    leader: str
    known: int
    seats: int


# The time, each replica's usage, and the counters.
Sample = tuple[float, list[tuple[float, int]], list[int]]

test, bins, out_name, platforms, *steps = sys.argv[1:]
out = Path(out_name).resolve()
out.mkdir(parents=True)
(out / "gateways").touch()
env = dict(os.environ, BLINDLOT_BIN=bins)
started: list[subprocess.Popen[bytes]] = []


def start(args: list[str], output: Path, cores: str = os.environ["OTHER_CORES"]) -> subprocess.Popen[bytes]:
    with open(output, "a") as file:
        return subprocess.Popen(["taskset", "-c", cores, *args], env=env, stdout=file, stderr=subprocess.STDOUT)


def start_test(name: str, output: str, *flags: str) -> subprocess.Popen[bytes]:
    return start([test, f"-test.run=^{name}$", "-test.timeout=35m", "-platforms", platforms, *flags], out / output)


def usage(replica: Replica) -> tuple[float, int]:
    """Returns the seconds of CPU and the resident megabytes."""
    try:
        fields = Path(f"/proc/{replica['pid']}/stat").read_text().split()
    except OSError:
        return 0, 0
    seconds = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    return seconds, int(fields[23]) * os.sysconf("SC_PAGE_SIZE") // 10**6


def logged(message: str) -> Iterator[Event]:
    for replica in replicas:
        for line in replica["log"].read_text().splitlines(keepends=True):
            if message in line and line.endswith("\n"):
                yield json.loads(line)


def leadership() -> tuple[int, str]:
    """Returns the latest Raft term, without its era, and the name of its leader."""
    return max(((e["term"] & 0xFFFFFFFF, e["leader"]) for e in logged("replica changed state")), default=(0, ""))


def counters() -> list[int]:
    """Returns the connections accepted, and the gateways' reports, failed reports, places and doubts."""
    names, values = (row.split() for row in Path("/proc/net/snmp").read_text().splitlines() if row.startswith("Tcp:"))
    rows = re.findall(r"^(\d+) (\d+) (\d+) (\d+)\n", (out / "gateways").read_text(), re.MULTILINE)
    return [int(values[names.index("PassiveOpens")]), *map(int, rows[-1] if rows else [0] * 4)]


def profile(replica: Replica, name: str, seconds: int) -> None:
    for kind, path in (("cpu", f"profile?seconds={seconds}"), ("heap", "heap")):
        try:
            with urllib.request.urlopen(f"http://{replica['admin']}/debug/pprof/{path}", timeout=seconds + 20) as reply:
                (out / f"{name}-{replica['name']}.{kind}").write_bytes(reply.read())
        except OSError:
            return  # the replica is down


def sample() -> Sample:
    return time.time(), [usage(r) for r in replicas], counters()


def show(label: str, first: Sample, last: Sample, megabytes: list[int]) -> None:
    seconds = last[0] - first[0]
    cores = " ".join(f"{max(b[0] - a[0], 0) / seconds:.2f}" for a, b in zip(first[1], last[1], strict=True))
    connections, reports, failed, places, doubts = (b - a for a, b in zip(first[2], last[2], strict=True))
    print(
        f"{label:>6} term {leadership()} cores {cores} MB {megabytes} | connections {connections}",
        f"| reports/s {reports / seconds:.0f} failed {failed} places {places} doubts {doubts}",
        flush=True,
    )


def watch(seconds: int, name: str | None = None, until: str | None = None) -> None:
    for replica in replicas if name else []:
        threading.Thread(target=profile, args=(replica, name, min(seconds - 2, 20)), daemon=True).start()
    first = shown = last = sample()
    most = [0] * len(replicas)
    while last[0] - first[0] < seconds and not (until and (out / until).exists()):
        time.sleep(1)
        last = sample()
        most = [max(m, u[1]) for m, u in zip(most, last[1], strict=True)]
        if last[0] - shown[0] >= 10:
            show(f"{last[0] - first[0]:.0f}s", shown, last, [u[1] for u in last[1]])
            shown = last
    if last is not first:
        show("whole", first, last, most)
    if until:
        print(until, (out / until).read_text() if (out / until).exists() else "NOT REACHED", flush=True)


def time_successor(since: float) -> None:
    """Prints when, and knowing how much, the next leader took over."""
    while time.time() - since < 30:
        time.sleep(0.5)
        for e in logged("has taken over the fleet"):
            if (after := datetime.datetime.fromisoformat(e["time"]).timestamp() - since) > 0:
                print(
                    f"{e['server']} took over after {after:.2f} s, and knew {e['known']} of {e['seats']} seats",
                    flush=True,
                )
                return


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the fleet is stopped
held = start_test("TestHeldFleet", "test.log", "-hold", str(out), f"-cached={os.environ.get('CACHED', 'true')}")
replicas: list[Replica] = []
try:
    while not (out / "fleet").exists():
        time.sleep(0.1)
        assert held.poll() is None, f"see {out}/test.log"
    env["SIMULATE_IN"] = (out / "fleet").read_text()
    fleet = Path(env["SIMULATE_IN"])
    replicas = [p for p in json.loads((fleet / "processes.json").read_text()) if p["role"] == "log"]
    for replica, cores in zip(replicas, os.environ["REPLICA_CORES"].split(";"), strict=True):
        replica["cores"], replica["log"] = cores, fleet / "logs" / f"{replica['name']}.log"
        subprocess.run(["taskset", "-apc", cores, str(replica["pid"])], stdout=subprocess.DEVNULL, check=True)
    watch(300, until="up")
    ended, first_term, faults = replicas[0], leadership()[0], 0
    for step in steps:
        print("==", step, time.strftime("%T"), flush=True)
        leader = next((r for r in replicas if r["name"] == leadership()[1]), replicas[0])
        match step.split(":"):
            case ["watch", seconds, *name]:
                watch(int(seconds), *name)
            case ["gateways", n]:
                started.append(start_test("TestSimulatedGateways", "gateways", "-gateways", n))
            case ["kill" | "stop" | "pause" as fault, *seconds]:
                threading.Thread(target=time_successor, args=(time.time(),), daemon=True).start()
                os.kill(leader["pid"], {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[fault])
                ended, faults = leader, faults + 1
                if fault == "pause":
                    threading.Timer(float(seconds[0]), os.kill, (leader["pid"], signal.SIGCONT)).start()
            case ["restart", *other]:
                argv = [f"{other[0]}/blindlot", *ended["argv"][1:]] if other else ended["argv"]
                started.append(start(argv, ended["log"], ended["cores"]))
                ended["pid"] = started[-1].pid
            case ["roll"]:
                (out / "roll").touch()
            case ["half" | "rolled" as stage]:
                watch(400, until=stage)
            case _:
                sys.exit(f"no such step: {step}")
    print(f"{leadership()[0] - first_term} terms for {faults} faults", flush=True)
finally:
    for replica in replicas:
        shutil.copy(replica["log"], out)
    for process in started:
        process.kill()
    (out / "stop").touch()
    held.wait()
    if (out / "least").exists():
        print("least live outside the rollout:", (out / "least").read_text())
