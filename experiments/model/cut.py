#!/usr/bin/env python3
"""Plays a short cut of model.json or slow-seats.json, and prints its figures. Run it from a checkout's root:

    python3 experiments/model/cut.py DRILL model NODES CHATS_A_SECOND [FLAG...]
    python3 experiments/model/cut.py DRILL slow-seats NODES QUESTIONS_A_SECOND [FLAG...]

The flags are those of "blindlot-drill run". A cut takes about two minutes, and has no stale phones, for which the log
would first have to grow. That of the model has no faults, and its phones all leave at the end, so that the longest
answers do not hold it up. None could reach the cap of 4,000 tokens by then.
With UNRESTED set, the stutter does not expect its seats to rest, which is for a build that rests none.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

drill, name, nodes, rate = sys.argv[1:5]
w = json.loads(Path("workloads", name + ".json").read_text())
w["scales"] = {"cut": dict(w["scales"]["one_machine"], most_tokens=4000, nodes=int(nodes), base_rate_rps=float(rate))}
w["devices"]["cold"]["stale"], w["devices"]["prepare_lead_s"] = 0, {"uniform": [1, 5]}
w["clients"]["deadline_slack_s"] = 10
if name == "model":
    w["warmup_s"], w["duration_s"] = 35, 35
    w["arrivals"]["profile"] = [[0, 1], [31, 1], [31.1, 0]]
    w["events"] = [{"at_s": at, "do": "drop_clients", "share": 1} for at in (32, 34, 35)]
    w["pass"] = [dict(row, window_s=[0, 25]) for row in w["pass"] if row["window_s"][0] == 0]
else:
    end = 50 if "UNRESTED" in os.environ else 90
    w["warmup_s"], w["duration_s"] = 5, end
    w["events"][0].update(at_s=15, for_s=end - 15)
    if "UNRESTED" in os.environ:
        del w["events"][0]["rests_within_s"]
    windows = {(0, 60): [0, 15], (60, 80): [15, 35], (120, 180): [end - 15, end], (0, 210): [0, end]}
    w["pass"] = [
        {key: windows[tuple(v)] if key in ("window_s", "baseline_s") else v for key, v in row.items()}
        for row in w["pass"]
    ]
    for kind in w["kinds"]:
        kind["output_tokens"]["lognormal"]["max"] = 300

with tempfile.TemporaryDirectory() as work:
    Path(work, "cut.json").write_text(json.dumps(w))
    run = subprocess.run(
        [drill, "run", work + "/cut.json", "--scale", "cut", "--report", work + "/report.json", *sys.argv[5:]],
        capture_output=True,
        text=True,
    )
    if not os.path.getsize(work + "/report.json"):
        sys.exit(run.stderr[-1500:])
    r = json.loads(Path(work, "report.json").read_text())


def brief(figures: dict[str, float | None]) -> str:
    return " ".join("{} {:.4g}".format(*item) for item in figures.items() if item[1] is not None)


print(
    name,
    r["results"],
    r["errors"],
    "violations",
    sum(r["promises"].values()),
    "redraws",
    r["redraws"],
    "late",
    r["generator_late_p99_ms"],
    r.get("troubles", ""),
)
print(" wait", brief(r["added_first_ms"]["all"]), "| control p99", r["control_ms"]["one_trip"]["p99"])
print(
    " rows",
    ", ".join(
        "{} {} {:.3g}".format(
            row["metric"], "/".join(map(str, row.get("only", {}).values())) + str(row["window_s"]), row["value"] or 0
        )
        for row in r["rows"]
    ),
)
if name == "model":
    print(" cpu", brief(r["fabric_cpu_us_per_answer"]), "|", brief(r["other_cpu_us_per_answer"]))
    print(
        " p50/p99",
        ", ".join(
            "{} {:.3g}/{:.3g}".format(c, s["p50"], s["p99"])
            for c, s in r["added_first_ms"].items()
            if c.startswith(("link", "later"))
        ),
    )
else:
    print(" ", r["events"][0].get("target"))
