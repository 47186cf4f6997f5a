"""try.py BIN [CASE...] starts a local fleet for each way of listing a GPU server's files, and asks it a question.

Run it as root with the Python that holds PyTorch and Transformers, on a machine with an NVIDIA GPU and bubblewrap.
"""

import functools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BLINDLOT = Path(sys.argv[1]).resolve() / "blindlot"
HOME = Path("/run/blindlot-home")
DRIVER, TOOLKIT = Path("/usr/local/nvidia"), Path("/usr/local/cuda").resolve()
PYTHON = [Path(prefix) for prefix in {sys.prefix, sys.base_prefix} - {"/usr"}]
WITH_TOOLKIT = [f"PATH=/usr/bin:/bin:{TOOLKIT}/bin", f"LD_LIBRARY_PATH={DRIVER}/lib64"]

# Each case has the folders that it lists beside Python, and its variables.
CASES: dict[str, tuple[list[Path], list[str]]] = {
    "python": ([], []),
    "driver": ([DRIVER], [f"LD_LIBRARY_PATH={DRIVER}/lib64"]),
    "toolkit": ([DRIVER, TOOLKIT], WITH_TOOLKIT),
    "home": ([DRIVER, TOOLKIT], WITH_TOOLKIT),
}


@functools.cache
def measured(path: Path) -> dict[str, str]:
    """Return a path's entry in a node's configuration."""
    said = subprocess.run([BLINDLOT, "release", "digest", path], stdout=subprocess.PIPE, text=True, check=True).stdout
    return {"path": str(path), "sha256": re.findall("[0-9a-f]{64}", said)[0]}


def compiled_home(work: Path) -> Path:
    """Run the probes once outside the sandbox, in the folder that it uses, and keep what they compile."""
    HOME.mkdir()
    env = {**os.environ, "HOME": str(HOME), "TMPDIR": str(HOME)}
    print("unconfined:", flush=True)
    subprocess.run([sys.executable, "-B", work / "server" / "probes.py"], env=env, check=True)
    return Path(shutil.move(HOME, work / "home"))


def attempt(work: Path, name: str) -> None:
    """Start one case's fleet, ask it, and print what came of that and of the probes."""
    folders, env = CASES[name]
    home = [compiled_home(work)] if name == "home" else []
    model = {
        "server": measured(work / "server" / "server.py"),
        "gpu": True,
        "env": ["VLLM_XGRAMMAR_CACHE_MB=0", *env],
        "args": [
            "serve",
            str(work / "model"),
            "--uds",
            "{socket}",
            "--mm-processor-cache-gb",
            "0",
            "--no-enable-prefix-caching",
        ],
        "files": [
            measured(path) for path in [*PYTHON, *folders, *home, work / "server", work / "model"] if path.exists()
        ],
    }
    if home:
        model["home"] = str(home[0])
    fleet, config, log = work / f"{name}-fleet", work / f"{name}.json", work / f"{name}.log"
    config.write_text(json.dumps({"slots": 4, "model": model}))
    earlier = set(Path("/dev/shm").glob("blindlot-*"))
    began, probes = time.monotonic(), ""
    with (
        log.open("w") as out,
        subprocess.Popen(
            [BLINDLOT, "up", "--dir", fleet, "--nodes", "1", "--node-config", config], stdout=out, stderr=out
        ) as up,
    ):
        try:
            while (
                time.monotonic() - began < 150
                and up.poll() is None
                and not re.search("^ready|ended:", log.read_text(), re.MULTILINE)
            ):
                time.sleep(0.1)
                for path in Path("/dev/shm").glob("blindlot-*/0/probes.txt"):
                    if not probes and path.parents[1] not in earlier:
                        probes = path.read_text()
            print(
                f"== {name}, after {time.monotonic() - began:.0f} s: {log.read_text()[-400:]}\n{probes}",
                end="",
                flush=True,
            )
            if re.search("^ready", log.read_text(), re.MULTILINE):
                ask = [
                    BLINDLOT,
                    "ask",
                    "--config",
                    fleet / "device.json",
                    "--state",
                    work / f"{name}-phone",
                    "Can I take ibuprofen?",
                ]
                asked = subprocess.run(
                    [str(word) for word in ask], capture_output=True, text=True, timeout=40, check=False
                )
                print(f"ask exits {asked.returncode}: {asked.stdout[:60]} {asked.stderr[-200:]}", flush=True)
        finally:
            up.terminate()


def main() -> None:
    """Lay out the server and its model, and try each case."""
    with tempfile.TemporaryDirectory(prefix="gpu-try-") as folder:
        work = Path(folder)
        (work / "model").mkdir()
        (work / "model" / "tokenizer.json").write_text(
            json.dumps({"added_tokens": [{"content": "<|im_start|>", "special": True}]})
        )
        server = shutil.copytree(Path(__file__).parent, work / "server") / "server.py"
        server.write_text(f"#!{sys.executable} -B\n{server.read_text()}")
        server.chmod(0o755)
        for name in sys.argv[2:] or CASES:
            attempt(work, name)


if __name__ == "__main__":
    main()
