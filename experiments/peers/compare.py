"""Times the servers' CPU for one short, unstreamed question. journal/peers.md has the method and the results.

The peers take fixed ports, so run it in a network namespace, after build.sh:

    unshare --net sh -c 'ip link set lo up; python3 compare.py BIN RATE SYSTEM...'

A SYSTEM is openpcc, cloudflare, cloudflare-tls, or the path of a blindlot-drill. They run in turn, three times.
"""
import contextlib, json, os, pathlib, subprocess, sys, tempfile, time, urllib.request

WARMUP, SECONDS, ROUNDS = 5, 15, 3
NODE_PORTS = range(3700, 3708)
# The peers take less CPU with these than with Go's defaults.
TUNED = {"GOGC": "400", "GOMAXPROCS": os.environ.get("PEER_PROCS", "1"), "SEED": "01" * 32}
NGINX = """daemon off; master_process off; pid nginx.pid; events { worker_connections 8192; }
http {
  access_log off; keepalive_requests 10000000;
  upstream gateway { server 127.0.0.1:8081; keepalive 1024; keepalive_requests 10000000; }
  server {
    listen 127.0.0.1:8080 %s; ssl_certificate cert.pem; ssl_certificate_key key.pem;
    location / { proxy_pass %s://gateway; proxy_http_version 1.1; proxy_set_header Connection ""; }
  }
}"""
programs, rate = pathlib.Path(sys.argv[1]).resolve(), sys.argv[2]


def start(stack, *command, **env):
    server = stack.enter_context(subprocess.Popen(command, env=os.environ | TUNED | env, stdout=subprocess.DEVNULL))
    stack.callback(server.kill)
    return server.pid


def cpu_seconds(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(read_cpu, generator, *arguments):
    """Returns the questions answered, those that failed, and each role's microseconds an answer."""
    with subprocess.Popen([programs / generator, rate, *arguments], env=os.environ | TUNED | {"GOMAXPROCS": "8"},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
        def count_after(seconds):
            time.sleep(seconds)
            print(file=load.stdin, flush=True)
            return *map(int, load.stdout.readline().split()), read_cpu()

        load.stdout.readline()
        used = -1
        while (now := sum(read_cpu().values())) > used + 0.1:  # OpenPCC's new wallets fill, which is not counted.
            used = now
            time.sleep(3)
        print(file=load.stdin, flush=True)
        _, _, before = count_after(WARMUP)
        answered, failed, after = count_after(SECONDS)
    roles = {role: (after[role] - before[role]) * 1e6 / answered for role in after}
    return answered, failed, roles | {"total": sum(roles.values())}


def openpcc(stack):
    pids = {name: start(stack, programs / name) for name in ("ohttp-relay", "mem-gateway", "mem-router", "mem-bank", "mem-credithole", "mem-auth")}
    time.sleep(1)
    nodes = [start(stack, programs / "mem-compute", PORT=str(port)) for port in NODE_PORTS]
    time.sleep(10)  # The router wants three health checks of each node.

    def read_cpu():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        tpm = sum(int(direct.open(f"http://127.0.0.1:{port}/tpm").read()) for port in NODE_PORTS) / 1e9
        return {name: cpu_seconds(pid) for name, pid in pids.items()} | {"node": sum(map(cpu_seconds, nodes)) - tpm}

    return measure(read_cpu, "openpcc-load")


def cloudflare(stack, scratch, tls):
    subprocess.run("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem".split(),
                   cwd=scratch, check=True, capture_output=True)
    scheme = "https" if tls else "http"
    (scratch / "nginx.conf").write_text(NGINX % ("ssl" if tls else "", scheme))
    keys = {"CERT": scratch / "cert.pem", "KEY": scratch / "key.pem"} if tls else {}
    pids = {"gateway": start(stack, programs / "cloudflare-gateway", PORT="8081", LOG_LEVEL="error", **keys),
            "nginx": start(stack, "nginx", "-e", "stderr", "-p", scratch, "-c", "nginx.conf")}
    time.sleep(1)
    return measure(lambda: {name: cpu_seconds(pid) for name, pid in pids.items()}, "cloudflare-load", scheme + "://127.0.0.1:8080")


def blindlot(scratch, drill):
    workload = json.loads((pathlib.Path(__file__).resolve().parents[2] / "workloads/short.json").read_text())
    workload.update(warmup_s=WARMUP, duration_s=SECONDS)
    workload["scales"]["one_machine"]["base_rate_rps"] = int(rate)
    workload["arrivals"].update(profile=[[0, 1], [SECONDS, 1]], burst={"cv": 0, "period_s": 2})
    workload["tokens"]["replay_delay_s"] = {"uniform": [0, 2]}
    for row in workload["pass"]:
        row["window_s"] = [0, SECONDS]
    (scratch / "short.json").write_text(json.dumps(workload))
    run = subprocess.run([drill, "run", scratch / "short.json", "--scale", "one_machine", "--report", scratch / "report.json"], capture_output=True, text=True)
    if run.returncode:
        print(run.stdout, run.stderr, file=sys.stderr)
    report = json.loads((scratch / "report.json").read_text())
    return report["answered"], sum(report["errors"].values()), report["fabric_cpu_us_per_answer"]


for _ in range(ROUNDS):
    for system in sys.argv[3:]:
        with contextlib.ExitStack() as stack:
            scratch = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
            if system == "openpcc":
                answered, failed, roles = openpcc(stack)
            elif system in ("cloudflare", "cloudflare-tls"):
                answered, failed, roles = cloudflare(stack, scratch, system == "cloudflare-tls")
            else:
                answered, failed, roles = blindlot(scratch, system)
        print(f"{system} at {rate}/s: {answered} answered, {failed} failed, load average {os.getloadavg()[0]:.0f}; µs an answer:",
              ", ".join(f"{role} {us:.0f}" for role, us in roles.items()), flush=True)
