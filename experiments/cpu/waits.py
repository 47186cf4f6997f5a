"""Plays workloads whose waits have targets, and prints a few lines for each.

Run it as root in a checkout, after `make build`. It uses that checkout's drill and workloads:

    python3 experiments/cpu/waits.py knee own-cores refetches photos small:mobile small:chats whole:slow-seats

The first two need a drill that can give the fabric cores of its own, which that of v0.6 cannot.
"""

import collections
import json
import pathlib
import re
import subprocess
import sys
import tempfile

from cuts import cut, rounded

WARM_TEXT = {"state": "warm", "kinds": ["chat", "short"]}


def load(name: str) -> dict:
    return json.loads(pathlib.Path(f"workloads/{name}.json").read_text())


def own_cores() -> dict:
    """peak.json on 20 cores, from 2,000 questions a second to 4,500, in steps of 500 and 12 s."""
    workload = cut("peak", 1000, 120, 72)
    workload["scales"]["one_machine"]["fabric_cores"] = 20
    steps = [[12 * step + at, 2 + step / 2] for step in range(6) for at in (0.5 if step else 0, 12)]
    workload["arrivals"] = {"profile": steps, "burst": {"cv": 0, "period_s": 2}}
    workload["pass"] = [{"metric": "added_first_p99_ms", "window_s": [0, 72], "each_s": 12, "only": WARM_TEXT, "max": 50}]
    return workload


def refetches() -> dict:
    """rollout.json at 3,000 questions a second on 200 nodes, for the 45 s in which devices refetch fastest."""
    workload = cut("rollout", 3000, 200, 55)
    workload["scales"]["one_machine"]["refetch_devices"] = 50000
    workload["events"] = [
        {"at_s": 2, "do": "publish", "release": "B"},
        {"at_s": 10, "do": "rollout", "release": "B", "over_s": 45, "batches": 12, "down_s": 1, "stuck_share": 0},
        {"at_s": 10, "do": "refetch", "over_s": 45, "front_share": 0.2, "front_s": 9},
    ]
    workload["pass"] = [
        {"metric": "added_first_p99_ms", "window_s": [0, 10], "max": 150},
        {"metric": "added_first_p99_ms", "window_s": [10, 55], "max": 150},
        {"metric": "added_first_p99_ms", "window_s": [10, 55], "only": WARM_TEXT, "max": 150},
        {"metric": "refetch_p99_ms", "window_s": [10, 55], "max": 500},
    ]
    return workload


def photos() -> dict:
    """mobile.json with nothing but photos on a steady cellular link, 25 a second for 20 s."""
    workload = cut("mobile", 25, 6, 20)
    workload["warmup_s"] = 5
    workload["kinds"] = [kind | {"share": 1, "output_tokens": {"fixed": 20}} for kind in workload["kinds"] if kind["name"] == "photo"]
    clients = workload["clients"]
    clients["links"] = [link | {"share": 1} for link in clients["links"] if link["name"] == "cellular"]
    clients.update(pause_link=0, change_network=0, stall_reading=0, vanish_during_upload=0, vanish_before_answer_ends=0)
    workload["pass"] = [{"metric": "added_first_p99_ms", "window_s": [0, 20], "only": {"state": "warm"}, "max": 135}]
    return workload


def plan(case: str) -> tuple[dict, str, str]:
    """Returns a case's workload, its scale, and the share of its phones that are real."""
    match case.split(":"):
        case ["small", name]:
            return load(name), "small", "1"
        case ["whole", name]:
            return load(name), "one_machine", "1"
        case ["knee"]:
            return load("knee"), "one_machine", "0.05"
        case ["own-cores"]:
            return own_cores(), "one_machine", "0.05"
        case ["refetches"]:
            return refetches(), "one_machine", "0.05"
        case ["photos"]:
            return photos(), "one_machine", "1"
    sys.exit(f"no case is called {case}")


def show(report: dict) -> None:
    print(report["results"], report["errors"], "promises", sum(report["promises"].values()), str(report.get("troubles", ""))[:100])
    print("rows", *(rounded(row.get("value")) + ("" if row["ok"] else "!") for row in report["rows"]))
    if report["workload"] == "rollout":
        print("refetches", report["refetches"], report["refetch_errors"])
    if report["workload"] in ("knee", "peak"):
        for row in report["rows"][-2:]:
            print("slices", *(rounded(part["value"]) for part in row["slices"]))
        stories = collections.defaultdict(list)
        for failure in report.get("failures", []):
            stories[re.sub(r"[\d.]+", "", failure["story"])[-40:]].append(failure)
        for like in sorted(stories.values(), key=lambda like: "busy" in like[0]["story"])[:3]:
            print(len(like), f"like at {like[0]['at_s']:.0f} s after {like[0]['ms']:.0f} ms:", like[0]["story"][-330:])
    host = report["hosts"][0]
    print("control", *(rounded(control["p99"]) for control in report["control_ms"].values()), end=" ")
    print("late", rounded(report["generator_late_p99_ms"]), f"busy {host['busy_percent']:.0f} stolen {host['stolen_percent']:.1f}")


for argument in sys.argv[1:]:
    played, scale, probes = plan(argument)
    with tempfile.TemporaryDirectory() as folder:
        path, result = pathlib.Path(folder, "workload.json"), pathlib.Path(folder, "report.json")
        path.write_text(json.dumps(played))
        command = ["bin/blindlot-drill", "run", path, "--scale", scale, "--probes", probes, "--report", result]
        drill = subprocess.run(command, capture_output=True, text=True, check=False)
        print("#", argument, "exit", drill.returncode)
        if result.exists() and result.stat().st_size:
            show(json.loads(result.read_text()))
        else:
            print(drill.stderr[-300:])
