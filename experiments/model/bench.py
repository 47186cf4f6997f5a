#!/usr/bin/env python3
"""Times the model path at a GPU's rates, with real processes. Run it from a checkout's root:

    python3 experiments/model/bench.py [CASE...]

It builds the checkout, starts a local fleet whose one node fronts the mock of vLLM, plays phones, and prints its figures last.
A case is a name from CASES, or NAME:PHONES. It needs Linux, Go and bubblewrap. As root, with nft, it runs in a network namespace of its own
and also counts bytes on the wire, IP headers included, unless a case installs packages. CPU is each process's own clock, less what the idle fleet takes.
BIN names servers that are built already, such as an earlier release's, and PHONE the commit or checkout whose client the phones use.
PERF names a folder for profiles, and NODE_CORES and OTHER_CORES where to pin them.
MOCK, in JSON, sets the fields of a mockvllm.Server, and NODE_CONFIG adds to the node's configuration. It fails if any answer does.
"""
import glob, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, time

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
    "llama": (1, "-tokens 300 -ramp 1s -trained"),  # on the real llama.cpp and SmolLM2, which make model fetches. It must be the only case
    "direct": (100, "-tokens 100 -ramp 1s -direct SOCKET"),
}
# These time the first token on a quiet fleet, and the same chat straight to the server. The ramp is no multiple of the mock's step.
for name, flags in {"new": "", "tools": "-tools", "later": "-prompt 160000 -later"}.items():
    CASES["first-" + name] = (100, "-tokens 2 -ramp 8.37s " + flags)
    CASES["bare-" + name] = (100, "-tokens 2 -ramp 8.37s -direct SOCKET " + flags)
# In these each phone is a process of its own, which has bought its tokens before it is timed. Python and npm install OpenAI's SDK.
APPS = ("go", "proxy", "python", "npm")
CASES.update({app: (8, "-tokens 800 -settle 15s") for app in APPS})
if os.geteuid() == 0 and shutil.which("nft") and not {"python", "npm"} & {case.partition(":")[0] for case in sys.argv[1:]} and "IN_NAMESPACE" not in os.environ:
    os.environ["IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable] + sys.argv)
wire = "IN_NAMESPACE" in os.environ


def sh(*args, **more):
    return subprocess.run(args, check=True, stdout=subprocess.PIPE, text=True, **more).stdout


def cpu(pid):
    return time.clock_gettime((~pid << 3) | 2)


def children(pid):
    direct = [int(c) for f in glob.glob("/proc/%d/task/*/children" % pid) for c in open(f).read().split()]
    return direct + [g for c in direct for g in children(c)]


def switches(pids):
    return sum(int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", open(f).read())[1]) for pid in pids for f in glob.glob("/proc/%d/task/*/status" % pid))


def pin(pid, cores):
    if cores:
        sh("taskset", "-apc", cores, str(pid))


work = tempfile.mkdtemp(prefix="model-bench-")
up, started = None, []
try:
    bin = os.environ.get("BIN") or work + "/bin"
    if "BIN" not in os.environ:
        sh("make", "build", "BIN=" + bin)
    os.environ["CGO_ENABLED"] = "0"
    sh("go", "build", "-o", work + "/mock", "./%s/mockvllm" % MOCK)
    tree = "."
    if "PHONE" in os.environ:
        tree = work + "/phone"
        sh("sh", "-c", 'mkdir "$1" && if [ -d "$2" ]; then tar -cC "$2" .; else git archive "$2"; fi | tar -xC "$1" && cp -r --parents "$3" "$4" "$1"', "-", tree, os.environ["PHONE"], MOCK, PHONES)
    sh("go", "build", "-trimpath", "-buildvcs=false", "-o", work + "/load", ".", cwd=tree + "/" + PHONES)
    asked = {case.partition(":")[0] for case in sys.argv[1:]}
    stamp = ["DIST=" + work + "/dist", "VERSION=0.0.0", "COMMIT=bench", "SOURCE_DATE_EPOCH=1800000000"]
    if "python" in asked:
        sh("make", "wheel", *stamp, cwd=tree)
        sh(sys.executable, "-m", "venv", work + "/python")
        sh(work + "/python/bin/pip", "install", "-q", "openai==3.80.0", *glob.glob(work + "/dist/*.whl"))
    if "npm" in asked:
        sh("make", "npm", *stamp, cwd=tree)
        sh("npm", "install", "--silent", "--prefix", work + "/npm", "openai@7", *glob.glob(work + "/dist/*.tgz"))
        shutil.copy(PHONES + "/app.mjs", work + "/npm")
    os.mkdir(work + "/model")
    sh(work + "/mock", "model", work + "/model")
    with open(work + "/model/mock.json", "w") as options:
        options.write(os.environ.get("MOCK", "{}"))

    def measured(path):
        return {"path": path, "sha256": re.search("[0-9a-f]{64}", sh(bin + "/blindlot", "release", "digest", path))[0]}

    if "llama" in asked:
        server, weights = os.path.realpath(shutil.which("llama-server")), os.path.realpath(glob.glob(".tools/models/SmolLM2*.gguf")[0])
        llama = {"slots": 8, "model": {"server": measured(server), "files": [measured(os.path.dirname(os.path.dirname(server))), measured(weights)], "args": ["--model", weights]
                 + "--host {socket} --cache-ram 0 --slot-prompt-similarity 0 --parallel 8 --ctx-size 16384 --threads 1".split()}}
    json.dump(llama if "llama" in asked else {"slots": 4000, "model": {
        "server": measured(work + "/mock"), "files": [measured(work + "/model")], "env": ["VLLM_XGRAMMAR_CACHE_MB=0"], "max_tokens": 16000,
        "args": ["serve", work + "/model"] + "--uds {socket} --mm-processor-cache-gb 0 --enable-prompt-tokens-details --max-num-seqs 4096".split(),
    }, **json.loads(os.environ.get("NODE_CONFIG", "{}"))}, open(work + "/node.json", "w"))
    up = subprocess.Popen([bin + "/blindlot", "up", "--dir", work + "/fleet", "--nodes", "1", "--node-config", work + "/node.json"], stdout=subprocess.PIPE, text=True)
    assert up.stdout.readline().startswith("ready"), "the fleet did not start"
    roles, sock = {}, ""
    for p in json.load(open(work + "/fleet/processes.json")):
        if p["role"] != "node":
            roles.setdefault(p["role"] if p["role"] in ("relay", "gateway", "platform") else "rest", []).append(p["pid"])
    for pid in children(roles["platform"][0]):
        argv = open("/proc/%d/cmdline" % pid).read().split("\0")
        if argv[0].endswith("/mock"):
            roles["mock"], sock = [pid], argv[argv.index("--uds") + 1]
        elif argv[0].endswith("blindlot-node"):
            roles["node"] = [pid]
    roles["rest"] += roles.pop("platform")
    for role, pids in roles.items():
        for pid in pids:
            pin(pid, os.environ.get("NODE_CORES" if role == "node" else "OTHER_CORES"))

    if wire:
        def ports(role):
            listed = sh("ss", "-Hlntup").splitlines()
            return "{%s}" % ",".join({line.split()[4].rsplit(":", 1)[1] for line in listed if any("pid=%d," % p in line for p in roles[role])})
        public = "{%s}" % ",".join(url.rsplit(":", 1)[1] for url in json.load(open(work + "/fleet/device.json"))["relays"])
        hops = {"to_phone": "meta l4proto {tcp,udp} th sport " + public, "from_phone": "meta l4proto {tcp,udp} th dport " + public,
                "node_tcp": "tcp sport " + ports("node"), "node_udp": "udp dport " + ports("gateway"), "to_relay": "tcp sport " + ports("gateway")}
        sh("nft", "-f", "-", input="table ip bench {\n%s\nchain out { type filter hook output priority 0;\n%s\n}\n}" % (
            "\n".join("counter %s {}" % h for h in hops), "\n".join("%s counter name %s accept" % (rule, h) for h, rule in hops.items())))

    def sample(phone=()):
        now = {role: sum(map(cpu, pids)) for role, pids in roles.items()}
        now["phone"], now["time"] = sum(map(cpu, phone)), time.time()
        if sock:
            with socket.socket(socket.AF_UNIX) as s:
                s.connect(sock)
                s.sendall(b"GET /counts HTTP/1.0\r\n\r\n")
                counts = json.loads(s.makefile().read().splitlines()[-1])
            now.update(probes=counts["probes"], direct=counts["bytes"])
        for c in json.loads(sh("nft", "-j", "list", "counters"))["nftables"] if wire else []:
            if "counter" in c:
                now[c["counter"]["name"]] = c["counter"]["bytes"]
        return now

    def since(before, phone=()):
        return {key: value - before[key] for key, value in sample(phone).items()}

    def start(*command, **more):
        started.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **more))
        pin(started[-1].pid, os.environ.get("OTHER_CORES"))
        return started[-1]

    def start_phones(name, phones, flags):
        """Returns the processes that ask, and those whose CPU is the phones'."""
        device, app = work + "/fleet/device.json", "%s/%s" % (work, name)
        load = [work + "/load", "-config", device] + flags
        if name not in APPS:
            askers = [start(*load, "-phones", str(phones))]
        elif name == "go":
            askers = [start(*load, "-phones", "1") for _ in range(phones)]
        elif name == "proxy":
            sh("go", "build", "-trimpath", "-buildvcs=false", "-o", app, "./cmd/blindlot-proxy", cwd=tree)
            proxies = [start(app, "--config", device, "--state", "%s%d" % (app, i), "--listen", "unix:%s%d.sock" % (app, i)) for i in range(phones)]
            assert all(p.stdout.readline().startswith("ready") for p in proxies)
            return [start(*load, "-phones", "1", "-direct", "%s%d.sock" % (app, i)) for i in range(phones)], proxies
        else:
            program = [app + "/bin/python", PHONES + "/app.py"] if name == "python" else ["node", "app.mjs"]
            askers = [start(*program, device, flags[1], cwd=app if name == "npm" else None) for _ in range(phones)]
        return askers, askers

    time.sleep(4)
    before = sample()
    time.sleep(5)
    idle = since(before)
    rows = []
    for case in sys.argv[1:] or ["direct", "800", "typical", "tools", "160k-later", "pause"]:
        name, _, phones = case.partition(":")
        phones, flags = int(phones or CASES[name][0]), CASES[name][1].replace("SOCKET", sock).split()
        perf = os.environ.get("PERF")
        askers, timed = start_phones(name, phones, flags + (["-profile", "%s/phone-%s.pprof" % (perf, name)] if perf and name not in APPS else []))
        assert all(p.stdout.readline() == "start\n" for p in askers)
        timed = [pid for p in timed for pid in [p.pid] + children(p.pid)]
        recorder = perf and subprocess.Popen(["perf", "record", "-q", "-g", "-F", "499", "-e", "cpu-clock", "-p", ",".join(map(str, timed if name in APPS else roles["node"])), "-o", "%s/%s.perf" % (perf, name)])
        wakes = -switches(timed)
        before = sample(timed)
        for p in askers:
            print(file=p.stdin, flush=True)
        if name.endswith("pause"):
            time.sleep(15)
            askers[0].send_signal(signal.SIGSTOP)
            time.sleep(4)
            askers[0].send_signal(signal.SIGCONT)
        results = [json.loads(p.stdout.readline()) for p in askers]
        row = {"first_p50_ms": 0, "first_p99_ms": 0, **results[0], "failures": {k: v for r in results for k, v in r["failures"].items()}}
        row.update({key: sum(r.get(key, 0) for r in results) for key in ("answers", "app_bytes")})
        took, row["phone_wakes"] = since(before, timed), (wakes + switches(timed)) / phones
        for p in askers:
            p.stdin.close()
            p.wait()
        if recorder:
            recorder.send_signal(signal.SIGINT)
            recorder.wait()
        n = phones
        for role in list(roles) + ["phone"]:
            row[role] = (took[role] - idle[role] * took["time"] / idle["time"]) * 1e6 / n
        for key in "probes", "direct", "to_phone", "from_phone", "node_tcp", "node_udp", "to_relay":
            row[key] = took.get(key, 0) / n
        row.update(case=case, phones=phones, fabric=sum(row[r] for r in ("node", "gateway", "relay")), app=row["app_bytes"] / max(row["answers"], 1), tokens=int(flags[1]),
                   node_mb=int(re.search(r"VmHWM:\s*(\d+)", open("/proc/%d/status" % roles["node"][0]).read())[1]) / 1024)
        print(json.dumps({key: round(v, 1) if isinstance(v, float) else v for key, v in row.items()}), flush=True)
        rows.append(row)
finally:
    for p in started + ([up] if up else []):
        p.terminate()
        p.wait()
    shutil.rmtree(work, ignore_errors=True)

print("\nFor one answer. CPU in us: fabric = node + gateway + relay. Bytes on the wire, the app's and the model server's. Waits in ms.")
columns = "answers node gateway relay fabric phone node_tcp node_udp to_relay to_phone from_phone app direct probes first_p50_ms first_p99_ms node_mb".split()
print("%-12s" % "case" + "".join("%11s" % c[:9] for c in columns))
for row in rows:
    print("%-12s" % row["case"] + "".join("%11.0f" % row[c] for c in columns), row["failures"] or "")
for row in rows:
    if row["tokens"] >= 300:
        print("%s: node %.1f us/token, %.0f bytes/token to the phone, fabric %.0f us/answer, %d broken, p99 %.1f s for %.1f s of tokens" % (
            row["case"], row["node"] / row["tokens"], row["to_phone"] / row["tokens"], row["fabric"], row["phones"] - row["answers"], row["whole_p99_s"], row["tokens"] / 50))
sys.exit(any(row["failures"] for row in rows))
