#!/usr/bin/env python3
"""Times the model path at a GPU's rates, with real processes. Run it from a checkout's root:

    python3 experiments/model/bench.py [CASE...]

It builds the checkout, starts a local fleet whose one node fronts the mock of vLLM, plays phones, and prints its
figures last. A case is a name from CASES, or NAME:PHONES. It fails if any answer does.

It needs Linux, Go and bubblewrap. As root, with nft, it runs in a network namespace of its own and also counts bytes on
the wire, IP headers included, unless a case installs packages. CPU is each process's own clock, less what the idle
fleet takes.

BIN names servers that are built already, such as an earlier release's, and PHONE the commit or checkout whose client
the phones use. PERF names a folder for profiles, and NODE_CORES and OTHER_CORES where to pin them. MOCK, in JSON, sets
the fields of a mockvllm.Server, and NODE_CONFIG adds to the node's configuration. WEIGHTS names another model for
llama.cpp.
"""

import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

MOCK, PHONES = "internal/testkit/mockvllm", "experiments/model/phones"
CASES = {  # phones, the load's flags
    "800": (400, "-tokens 800"),
    "typical": (400, "-tokens 800 -prompt 25000 -later"),
    "tools": (400, "-tokens 800 -tools"),
    "schema": (400, "-tokens 800 -schema"),
    "12000": (400, "-tokens 12000"),
    "140": (400, "-tokens 140 -prompt 3000"),
    "1k": (400, "-tokens 2"),
    "25k": (400, "-tokens 2 -prompt 25000"),
    "160k": (200, "-tokens 2 -prompt 160000"),
    "25k-later": (400, "-tokens 2 -prompt 25000 -later"),
    "160k-later": (200, "-tokens 2 -prompt 160000 -later"),
    "1k-tools": (400, "-tokens 2 -tools"),
    "1k-schema": (400, "-tokens 2 -schema"),
    "pause": (400, "-tokens 800"),  # every phone freezes for 4 s, as the answers begin to end
    "seat": (2000, "-tokens 1000 -ramp 10s -share 10"),
    "seat-pause": (2000, "-tokens 1000 -ramp 10s -share 10"),
    # This runs on the real llama.cpp and SmolLM2, which make model fetches. It must be the only case.
    "llama": (1, "-tokens 300 -ramp 1s -trained"),
    "direct": (100, "-tokens 100 -ramp 1s -direct SOCKET"),
}
# These time the first token on a quiet fleet, and the same chat straight to the server.
# The ramp is no multiple of the mock's step.
for kind, shape in {"new": "", "tools": "-tools", "later": "-prompt 160000 -later"}.items():
    CASES["first-" + kind] = (100, "-tokens 2 -ramp 8.37s " + shape)
    CASES["bare-" + kind] = (100, "-tokens 2 -ramp 8.37s -direct SOCKET " + shape)
# In these each phone is a process of its own, which has bought its tokens before it is timed.
# Python and npm install OpenAI's SDK.
APPS = ("go", "proxy", "python", "npm")
CASES.update(dict.fromkeys(APPS, (8, "-tokens 800 -settle 15s")))

ASKED = {case.partition(":")[0] for case in sys.argv[1:]}
ON_WIRE = "IN_NAMESPACE" in os.environ
GO_BUILD = ("go", "build", "-trimpath", "-buildvcs=false", "-o")
LLAMA_ARGS = "--host {socket} --cache-ram 0 --slot-prompt-similarity 0 --parallel 9 --ctx-size 18432 --threads 1"
VLLM_ARGS = "--uds {socket} --mm-processor-cache-gb 0 --enable-prompt-tokens-details --max-num-seqs 4096"
COLUMNS = """answers node gateway relay fabric phone node_tcp node_udp to_relay to_phone from_phone app direct probes
    first_p50_ms first_p99_ms node_mb"""

Process = subprocess.Popen[str]
Figures = dict[str, float]


@dataclass
class Row:
    case: str
    figures: Figures
    failures: dict[str, int]


def sh(*args: str | Path, cwd: Path | None = None, stdin: str | None = None) -> str:
    return subprocess.run(args, check=True, stdout=subprocess.PIPE, text=True, cwd=cwd, input=stdin).stdout


def read_line(process: Process) -> str:
    assert process.stdout
    return str(process.stdout.readline())


def cpu(pids: Iterable[int]) -> float:
    return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)


def children(pid: int) -> list[int]:
    direct = [int(c) for file in Path(f"/proc/{pid}").glob("task/*/children") for c in file.read_text().split()]
    return direct + [g for c in direct for g in children(c)]


def status(file: Path, field: str) -> int:
    return int(re.findall(rf"\n{field}:\s*(\d+)", file.read_text())[0])


def switches(pids: Iterable[int]) -> int:
    return sum(status(f, "voluntary_ctxt_switches") for pid in pids for f in Path(f"/proc/{pid}").glob("task/*/status"))


def pin(pid: int, variable: str) -> None:
    if cores := os.environ.get(variable):
        sh("taskset", "-apc", cores, str(pid))


class Bench:
    """The programs and the fleet, in a temporary folder."""

    def __init__(self, work: Path) -> None:
        self.work, self.device = work, work / "fleet/device.json"
        self.bin = Path(os.environ.get("BIN", work / "bin"))
        self.tree = work / "phone" if "PHONE" in os.environ else Path()
        self.started: list[Process] = []
        self.roles: dict[str, list[int]] = {}
        self.socket = ""  # the mock's

    def build(self) -> None:
        work, tree = self.work, self.tree
        if "BIN" not in os.environ:
            sh("make", "build", f"BIN={self.bin}")
        os.environ["CGO_ENABLED"] = "0"
        sh(*GO_BUILD, work / "mock", f"./{MOCK}/mockvllm")
        if phone := os.environ.get("PHONE"):
            tree.mkdir()
            archive = ["tar", "-cC", phone, "."] if Path(phone).is_dir() else ["git", "archive", phone]
            sh("sh", "-c", shlex.join(archive) + ' | tar -xC "$0"', tree)
            sh("cp", "-r", "--parents", MOCK, PHONES, tree)
        sh(*GO_BUILD, work / "load", ".", cwd=tree / PHONES)
        stamp = [f"DIST={work}/dist", "VERSION=0.0.0", "COMMIT=bench", "SOURCE_DATE_EPOCH=1800000000"]
        if "python" in ASKED:
            sh("make", "wheel", *stamp, cwd=tree)
            sh(sys.executable, "-m", "venv", work / "python")
            sh(work / "python/bin/pip", "install", "-q", "openai==3.80.0", *work.glob("dist/*.whl"))
        if "npm" in ASKED:
            sh("make", "npm", *stamp, cwd=tree)
            sh("npm", "install", "--silent", "--prefix", work / "npm", "openai@7", *work.glob("dist/*.tgz"))
            shutil.copy(PHONES + "/app.mjs", work / "npm")
        (work / "model").mkdir()
        sh(work / "mock", "model", work / "model")
        (work / "model/mock.json").write_text(os.environ.get("MOCK", "{}"))

    def measured(self, path: Path) -> dict[str, str]:
        said = sh(self.bin / "blindlot", "release", "digest", path)
        return {"path": str(path), "sha256": re.findall("[0-9a-f]{64}", said)[0]}

    def node_config(self) -> dict[str, object]:
        model: dict[str, object]
        if "llama" in ASKED:
            server = Path(shutil.which("llama-server") or sys.exit("llama-server is not on the PATH")).resolve()
            weights = Path(os.environ.get("WEIGHTS") or next(Path(".tools/models").glob("SmolLM2*.gguf"))).resolve()
            model = {
                "server": self.measured(server),
                "files": [self.measured(server.parents[1]), self.measured(weights)],
                "args": ["--model", str(weights), *LLAMA_ARGS.split()],
            }
            return {"slots": 8, "model": model}
        model = {
            "server": self.measured(self.work / "mock"),
            "files": [self.measured(self.work / "model")],
            "env": ["VLLM_XGRAMMAR_CACHE_MB=0"],
            "max_tokens": 16000,
            "args": ["serve", str(self.work / "model"), *VLLM_ARGS.split()],
        }
        return {"slots": 4000, "model": model, **json.loads(os.environ.get("NODE_CONFIG", "{}"))}

    def start(self, *command: str | Path, cwd: Path | None = None) -> Process:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd=cwd)
        self.started.append(process)
        return process

    def stop(self) -> None:
        for process in reversed(self.started):
            process.terminate()
            process.wait()

    def start_fleet(self) -> None:
        fleet, config, roles = self.work / "fleet", self.work / "node.json", self.roles
        config.write_text(json.dumps(self.node_config()))
        up = self.start(self.bin / "blindlot", "up", "--dir", fleet, "--nodes", "1", "--node-config", config)
        assert read_line(up).startswith("ready"), "the fleet did not start"
        for p in json.loads((fleet / "processes.json").read_text()):
            if p["role"] != "node":
                role = p["role"] if p["role"] in ("relay", "gateway", "platform") else "rest"
                roles.setdefault(role, []).append(p["pid"])
        for pid in children(roles["platform"][0]):
            argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if argv[0].endswith("/mock"):
                roles["mock"], self.socket = [pid], argv[argv.index("--uds") + 1]
            elif argv[0].endswith("blindlot-node"):
                roles["node"] = [pid]
        roles["rest"] += roles.pop("platform")
        for role, pids in roles.items():
            for pid in pids:
                pin(pid, "NODE_CORES" if role == "node" else "OTHER_CORES")

    def ports(self, role: str) -> str:
        lines = [s for s in sh("ss", "-Hlntup").splitlines() if any(f"pid={p}," in s for p in self.roles[role])]
        return "{" + ",".join({line.split()[4].rsplit(":", 1)[1] for line in lines}) + "}"

    def count_bytes(self) -> None:
        public = "{" + ",".join(url.rsplit(":", 1)[1] for url in json.loads(self.device.read_text())["relays"]) + "}"
        hops = {
            "to_phone": "meta l4proto {tcp,udp} th sport " + public,
            "from_phone": "meta l4proto {tcp,udp} th dport " + public,
            "node_tcp": "tcp sport " + self.ports("node"),
            "node_udp": "udp dport " + self.ports("gateway"),
            "to_relay": "tcp sport " + self.ports("gateway"),
        }
        table = ["table ip bench {", *(f"counter {hop} {{}}" for hop in hops)]
        table += ["chain out { type filter hook output priority 0;"]
        table += [f"{rule} counter name {hop} accept" for hop, rule in hops.items()]
        sh("nft", "-f", "-", stdin="\n".join([*table, "}", "}"]))

    def sample(self, phone: Sequence[int] = ()) -> Figures:
        now = {role: cpu(pids) for role, pids in self.roles.items()} | {"phone": cpu(phone), "time": time.time()}
        if self.socket:
            with socket.socket(socket.AF_UNIX) as s:
                s.connect(self.socket)
                s.sendall(b"GET /counts HTTP/1.0\r\n\r\n")
                counts = json.loads(s.makefile().read().splitlines()[-1])
            now.update(probes=counts["probes"], direct=counts["bytes"])
        for c in json.loads(sh("nft", "-j", "list", "counters"))["nftables"] if ON_WIRE else []:
            if "counter" in c:
                now[c["counter"]["name"]] = c["counter"]["bytes"]
        return now

    def since(self, before: Figures, phone: Sequence[int] = ()) -> Figures:
        return {key: value - before[key] for key, value in self.sample(phone).items()}

    def start_phone(self, *command: str | Path, cwd: Path | None = None) -> Process:
        process = self.start(*command, cwd=cwd)
        pin(process.pid, "OTHER_CORES")
        return process

    def start_phones(self, name: str, phones: int, flags: list[str]) -> tuple[list[Process], list[Process]]:
        """Returns the processes that ask, and those whose CPU is the phones'."""
        start, device, app = self.start_phone, str(self.device), self.work / name
        load = [str(self.work / "load"), "-config", device, *flags]
        if name not in APPS:
            askers = [start(*load, "-phones", str(phones))]
        elif name == "go":
            askers = [start(*load, "-phones", "1") for _ in range(phones)]
        elif name == "proxy":
            sh(*GO_BUILD, app, "./cmd/blindlot-proxy", cwd=self.tree)
            states = [f"{app}{i}" for i in range(phones)]
            proxies = [start(app, "--config", device, "--state", s, "--listen", f"unix:{s}.sock") for s in states]
            assert all(read_line(p).startswith("ready") for p in proxies)
            return [start(*load, "-phones", "1", "-direct", f"{s}.sock") for s in states], proxies
        else:
            program = [f"{app}/bin/python", PHONES + "/app.py"] if name == "python" else ["node", "app.mjs"]
            askers = [start(*program, device, flags[1], cwd=app if name == "npm" else None) for _ in range(phones)]
        return askers, askers

    def play(self, case: str, idle: Figures) -> Row:
        name, _, count = case.partition(":")
        phones, flags = int(count or CASES[name][0]), CASES[name][1].replace("SOCKET", self.socket).split()
        perf, recorder = os.environ.get("PERF"), None
        if perf and name not in APPS:
            flags += ["-profile", f"{perf}/phone-{name}.pprof"]
        askers, timed = self.start_phones(name, phones, flags)
        assert all(read_line(p) == "start\n" for p in askers)
        pids = [pid for p in timed for pid in [p.pid, *children(p.pid)]]
        if perf:
            profiled = ",".join(map(str, pids if name in APPS else self.roles["node"]))
            record = ["perf", "record", "-q", "-g", "-F", "499", "-e", "cpu-clock"]
            recorder = self.start(*record, "-p", profiled, "-o", f"{perf}/{name}.perf")
        wakes, before = -switches(pids), self.sample(pids)
        for p in askers:
            print(file=p.stdin, flush=True)
        if name.endswith("pause"):
            time.sleep(15)
            askers[0].send_signal(signal.SIGSTOP)
            time.sleep(4)
            askers[0].send_signal(signal.SIGCONT)
        results = [json.loads(read_line(p)) for p in askers]
        failures = {cause: n for result in results for cause, n in result.pop("failures").items()}
        row: Figures = {"first_p50_ms": 0, "first_p99_ms": 0, **results[0]}
        row.update({key: sum(r.get(key, 0) for r in results) for key in ("answers", "app_bytes")})
        took, row["phone_wakes"] = self.since(before, pids), (wakes + switches(pids)) / phones
        for p in askers:
            p.communicate()
        if recorder:
            recorder.send_signal(signal.SIGINT)
            recorder.wait()
        for role in [*self.roles, "phone"]:
            row[role] = (took[role] - idle[role] * took["time"] / idle["time"]) * 1e6 / phones
        for key in "probes", "direct", "to_phone", "from_phone", "node_tcp", "node_udp", "to_relay":
            row[key] = took.get(key, 0) / phones
        row.update(
            phones=phones,
            fabric=row["node"] + row["gateway"] + row["relay"],
            app=row["app_bytes"] / max(row["answers"], 1),
            tokens=int(flags[1]),
            node_mb=status(Path(f"/proc/{self.roles['node'][0]}/status"), "VmHWM") / 1024,
        )
        rounded = {key: round(v, 1) if isinstance(v, float) else v for key, v in row.items()}
        print(json.dumps({"case": case, "failures": failures, **rounded}), flush=True)
        return Row(case, row, failures)


def show(rows: list[Row]) -> None:
    print("\nFor one answer. CPU in us: fabric = node + gateway + relay.", end=" ")
    print("Bytes on the wire, the app's and the model server's. Waits in ms.")
    print(f"{'case':12}" + "".join(f"{c[:9]:>11}" for c in COLUMNS.split()))
    for row in rows:
        print(f"{row.case:12}" + "".join(f"{row.figures[c]:11.0f}" for c in COLUMNS.split()), row.failures or "")
    for row in rows:
        f = row.figures
        if (tokens := f["tokens"]) >= 300:
            print(
                f"{row.case}: node {f['node'] / tokens:.1f} us/token,",
                f"{f['to_phone'] / tokens:.0f} bytes/token to the phone, fabric {f['fabric']:.0f} us/answer,",
                f"{f['phones'] - f['answers']} broken, p99 {f['whole_p99_s']:.1f} s for {tokens / 50:.1f} s of tokens",
            )


def main() -> None:
    if os.geteuid() == 0 and shutil.which("nft") and not {"python", "npm"} & ASKED and not ON_WIRE:
        os.environ["IN_NAMESPACE"] = "1"
        inside = ["sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv]
        os.execvp("unshare", ["unshare", "-n", *inside])
    with tempfile.TemporaryDirectory(prefix="model-bench-", ignore_cleanup_errors=True) as work:
        bench = Bench(Path(work))
        try:
            bench.build()
            bench.start_fleet()
            if ON_WIRE:
                bench.count_bytes()
            time.sleep(4)
            before = bench.sample()
            time.sleep(5)
            idle = bench.since(before)
            cases = sys.argv[1:] or ["direct", "800", "typical", "tools", "160k-later", "pause"]
            rows = [bench.play(case, idle) for case in cases]
        finally:
            bench.stop()
    show(rows)
    sys.exit(any(row.failures for row in rows))


if __name__ == "__main__":
    main()
