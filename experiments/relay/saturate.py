"""Finds how many questions a second one relay carries on one core. journal/relay-turns.md and relay-tail.md have the results.

Run it as root in the checkout to be measured, which may be of an earlier release:

    saturate.py build
    saturate.py FROM TO          # peak.json's traffic, rising between those rates in 30 s
    saturate.py surge FROM TO    # the same, but it rises in the fourth second

The relay gets the last core that the script may use, and all else stays off the last two.
"""
import json, os, re, subprocess, sys, tempfile, time

PIN = """package main

import ("os"; "syscall")

func init() {
	n := len(os.Args)
	if n >= 4 && os.Args[n-3] == "relay" && os.Getenv("PINNED") == "" {
		self, _ := os.Executable()
		panic(syscall.Exec("/usr/bin/taskset", append([]string{"taskset", "-c", os.Getenv("RELAY_CORE"), self}, os.Args[1:]...), append(os.Environ(), "PINNED=1")))
	}
}
"""
SECONDS, STEP = 30, 3
cores = sorted(os.sched_getaffinity(0))
program = os.path.abspath("bin/one-relay-drill")
scratch = tempfile.TemporaryDirectory()


def write(name, text):
    with open(os.path.join(scratch.name, name), "w") as file:
        file.write(text)
    return file.name


def build():
    with open("drill/rig/build.go") as file:
        one_relay, changes = re.subn(r"Relays: servers\(ratePerRelay\)", "Relays: 1", file.read())
    assert changes == 1
    overlay = {
        os.path.abspath("drill/rig/build.go"): write("build.go", one_relay),
        os.path.abspath("drill/cmd/blindlot-drill/pin.go"): write("pin.go", PIN),
    }
    command = ["go", "build", "-trimpath", "-overlay", write("overlay.json", json.dumps({"Replace": overlay})), "-o", program, "./cmd/blindlot-drill"]
    subprocess.run(command, cwd="drill", env=dict(os.environ, CGO_ENABLED="0"), check=True)


def watch(start):
    """Returns how busy the relay is in each step, but for the first two."""
    pid = subprocess.check_output(["pgrep", "-nf", f" relay --config {scratch.name}/"], text=True).strip()
    ticks = []
    for at in range(2 * STEP, SECONDS + 1, STEP):
        time.sleep(max(start + at - time.time(), 0))
        with open(f"/proc/{pid}/stat") as file:
            ticks.append(sum(map(int, file.read().split()[13:15])))
    return ["", ""] + [f"{(after - before) // STEP}%" for before, after in zip(ticks, ticks[1:])]


def play(low, high, begin=0, end=SECONDS):
    """Raises the rate from low to high between those seconds."""
    with open("workloads/peak.json") as file:
        workload = json.load(file)
    workload.update(events=[], duration_s=SECONDS, warmup_s=6)

    def rate(at):
        return low + (high - low) * min(max((at - begin) / (end - begin), 0), 1)

    workload["arrivals"] = {"profile": [[at, rate(at) / high] for at in sorted({0, begin, end, SECONDS})], "burst": {"cv": 0, "period_s": 2}}
    # Preparing is half of a relay's work, so it must not run far ahead of the rate.
    workload["devices"]["prepare_lead_s"] = {"uniform": [1, 2]}
    workload["clients"]["deadline_slack_s"] = 3 if end == SECONDS else 15  # in a surge, questions wait for room
    workload["scales"]["one_machine"].update(nodes=high // 40, base_rate_rps=high)
    row = {"window_s": [0, SECONDS], "each_s": STEP, "max": 1}
    workload["pass"] = [dict(row, metric="error_share"), dict(row, metric="added_first_p99_ms", only={"state": "warm", "kinds": ["chat", "short"]})]
    workload["pass"].append(dict(row, metric="refusal_p99_ms"))
    os.sched_setaffinity(0, cores[:-2])
    report = os.path.join(scratch.name, "report.json")
    command = [program, "run", write("ramp.json", json.dumps(workload)), "--scale", "one_machine", "--probes", "0.05", "--report", report]
    drill = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=dict(os.environ, TMPDIR=scratch.name, RELAY_CORE=str(cores[-1])))
    said, busy = [], None
    for line in drill.stdout:
        said.append(line)
        if f" 5 of {SECONDS} s" in line:
            busy = watch(time.time() - 5)
    drill.wait()
    if not os.path.exists(report):
        sys.exit("".join(said))
    with open(report) as file:
        errors, waits, refusals = (row["slices"] for row in json.load(file)["rows"])
    print("offered, answered, unanswered share, warm p99 in ms, refusals' p99 in ms, busy")
    for error, wait, refusal, share in zip(errors, waits, refusals, busy):
        asked, failed = error.get("samples", 0), error.get("count", 0)
        print(round(rate(sum(error["window_s"]) / 2)), (asked - failed) // STEP, f"{failed / max(asked, 1):.3f}", wait["value"], refusal["value"], share)
    # Above, an answer counts when it was asked for, though it may have waited until the load was over.
    print("answers that ended, a second:", *re.findall(rf"of {SECONDS} s +(\d+) answers/s", "".join(said)))


if sys.argv[1] == "build":
    build()
elif sys.argv[1] == "surge":
    play(*map(int, sys.argv[2:]), STEP, STEP + 1)
else:
    play(*map(int, sys.argv[1:]))
