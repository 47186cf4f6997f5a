"""Lets pip build the package from a checkout or a git URL (PEP 517). It runs "make wheel", which needs Go."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    if sys.platform != "linux":
        raise SystemExit("The package blindlot is for Linux. Elsewhere, use the program blindlot-proxy.")
    if not (shutil.which("go") and shutil.which("make")):
        raise SystemExit("Building blindlot needs Go and make. A wheel from 'make wheel' installs without them.")
    with tempfile.TemporaryDirectory() as built:
        subprocess.run(["make", "wheel", f"DIST={built}"], check=True)
        (wheel,) = Path(built).glob("*.whl")
        shutil.move(wheel, wheel_directory)
        return wheel.name
