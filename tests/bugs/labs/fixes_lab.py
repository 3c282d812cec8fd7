"""What the checks of `fixes` share."""

import json
import os
import subprocess
from pathlib import Path

import stim
from common import TMP, command

CONTROL = bool(os.environ.get("CONTROL"))


def memory(distance, rounds=None, p=0.006):
    return stim.Circuit.generated(
        "surface_code:rotated_memory_z",
        distance=distance,
        rounds=rounds or distance,
        after_clifford_depolarization=p,
        before_measure_flip_probability=p,
    )


def workload(entry, top=""):
    (TMP / "workload.toml").write_text(f'name = "check"\n{top}\n[[streams]]\n{entry}\n')


def sweep(out, *flags, old=False, check=True):
    """With `old`, by $SECOND_RELEASE, a checkout of f6cc9c6 after its scripts/setup."""
    if not old:
        return command("sweep", "workload.toml", "--out", out, *flags, check=check)
    programs = Path(os.environ["SECOND_RELEASE"]) / ".venv/bin"
    return subprocess.run(
        [programs / "seamgrid", "sweep", "workload.toml", "--out", out, *flags],
        cwd=TMP,
        check=True,
        capture_output=True,
        text=True,
        env=os.environ | {"PATH": f"{programs}:{os.environ['PATH']}"},
    )


def analyze(*paths):
    return json.loads(command("analyze", *paths, "--json", "--out", "figures").stdout)
