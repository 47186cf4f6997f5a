"""Plays the first seconds of workloads with no faults, and prints each one's CPU and waits.

Run it as root in a checkout of any release since 68e117b, after `make build`:

    python3 experiments/cpu/cuts.py peak:2400:80:25 mobile:1500:100:40

A cut is a workload, questions a second, nodes and seconds. All else is as at `one_machine`,
except that replays come within 5 s, since the drill waits for the last.
"""

import json
import pathlib
import subprocess
import sys
import tempfile
import time

ROLES = ["relay", "node", "gateway", "issuer", "ledger", "log", "platform", "total"]


def cut(name: str, rate: int, nodes: int, seconds: int) -> dict:
    workload = json.loads(pathlib.Path(f"workloads/{name}.json").read_text())
    workload.update(events=[], duration_s=seconds)
    workload["scales"]["one_machine"].update(nodes=nodes, base_rate_rps=rate)
    workload["tokens"]["replay_delay_s"] = {"uniform": [0, 5]}
    workload["pass"] = [row for row in workload["pass"] if row["window_s"][0] == 0]
    for row in workload["pass"]:
        row["window_s"][1] = min(row["window_s"][1], seconds)
        row.pop("each_s", None)
    return workload


def rounded(value: float | str | None) -> str:
    return f"{value:.4g}" if isinstance(value, float) else str(value)


def show(report: dict) -> None:
    cpu, host, chunk = report["fabric_cpu_us_per_answer"], report["hosts"][0], report["added_chunk_ms"]
    print(report["results"], "broken promises", sum(report["promises"].values()))
    print("errors", report["errors"], "interrupted", report["interrupted_answers"])
    print(*(f"{role} {rounded(cpu.get(role))}" for role in ROLES))
    print("tokens issued an answer", rounded(report["tokens_issued_per_answer"]))
    print("rows", *(rounded(row.get("value")) + ("" if row["ok"] else "!") for row in report["rows"]))
    print("p50", rounded(report["added_first_ms"]["all"]["p50"]), "chunk", rounded(chunk["p50"]), rounded(chunk["p99"]))
    print("control", *(rounded(control["p99"]) for control in report["control_ms"].values()))
    print(f"busy {host['busy_percent']:.0f} stolen {host['stolen_percent']:.1f}", flush=True)


def play(argument: str) -> None:
    name, *sizes = argument.split(":")
    with tempfile.TemporaryDirectory() as folder:
        workload, report = pathlib.Path(folder, "cut.json"), pathlib.Path(folder, "report.json")
        workload.write_text(json.dumps(cut(name, *map(int, sizes))))
        began = time.monotonic()
        command = ["bin/blindlot-drill", "run", workload, "--scale", "one_machine", "--probes", "0.05", "--report", report]
        drill = subprocess.run(command, capture_output=True, text=True, check=False)
        print("#", argument, f"exit {drill.returncode} after {time.monotonic() - began:.0f} s")
        if report.exists():
            show(json.loads(report.read_text()))
        else:
            print(drill.stderr[-300:], flush=True)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        play(argument)
