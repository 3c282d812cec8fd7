"""Runs the commands of the tutorials, as they are written."""

import json
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

from harness import ROOT, seamgrid

SEEDED = 'seamgrid() { [ "$1" != sweep ] || set -- "$@" --seed 1; command seamgrid "$@"; }\n'


def blocks(page: str, language: str) -> list[str]:
    return re.findall(f"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


def run(script: str, directory: Path, **variables: str) -> str:
    """In the environment that has the package, as after `source bin/activate`."""
    path = os.pathsep.join([str(directory / "bin"), str(Path(sys.executable).parent), os.environ["PATH"]])
    environment = os.environ | {"PATH": path} | variables
    result = subprocess.run(
        ["bash", "-ec", script], cwd=directory, env=environment, capture_output=True, text=True, timeout=900
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def assert_headings_shown(page: str, printed: str) -> None:
    (shown,) = blocks(page, "text")
    for table in shown.split("\n\n"):
        assert table.splitlines()[0].split() in [line.split() for line in printed.splitlines()]


def test_a_seams_threshold(tmp_path: Path) -> None:
    page = "tutorials/threshold.md"
    (workload,) = blocks(page, "toml")
    assert len(workload.splitlines()) <= 10
    (tmp_path / "seam.toml").write_text(workload)
    assert_headings_shown(page, run(SEEDED + "".join(blocks(page, "sh")), tmp_path))
    fits = json.loads((tmp_path / "fits.json").read_text())
    (threshold,) = fits["thresholds"]
    assert 0.13 < threshold["low"] < threshold["value"] < threshold["high"] < 0.155
    assert fits["suppression"][0]["low"] > 1.5
    assert all(point["errors"] == 4000 or point["shots"] == 100_000 for point in fits["points"])
    assert {"against_noise.pdf", "against_distance.pdf"} < set(os.listdir(tmp_path / "results/analysis"))


def test_your_own_circuits(tmp_path: Path) -> None:
    page = "tutorials/own-circuits.md"
    assert_headings_shown(page, run(SEEDED + "".join(blocks(page, "sh")), tmp_path))
    folder = tmp_path / "examples/own-circuits"
    (shown,) = blocks(page, "toml")
    assert tomllib.loads(shown)["streams"] == tomllib.loads((folder / "sweep.toml").read_text())["streams"]
    fits = json.loads((folder / "figures/analysis.json").read_text())
    (threshold,) = (fit for fit in fits["thresholds"] if "seamgrid" in fit["of"])
    assert 0.007 < threshold["low"] < threshold["high"] < 0.009
    assert sum(point["decoder"] == "pymatching" for point in fits["points"]) == len(fits["discards"]) == 18
    assert (folder / "results/analysis/against_discards.pdf").exists()


def test_a_device_at_a_hardware_clock(tmp_path: Path) -> None:
    page = "tutorials/hardware-clock.md"
    (workload,), (shown,) = blocks(page, "toml"), blocks(page, "text")
    (tmp_path / "qpu.toml").write_text(workload)
    try:
        assert shown in run("exec 2>&1\n" + "".join(blocks(page, "sh")), tmp_path)
    finally:
        seamgrid("down", "--dir", tmp_path / "cluster", check=False)
    report = json.loads((tmp_path / "trial/report.json").read_text())
    assert (report["wrong"], report["by_stream"][0]["substreams"]) == (0, 3)
    assert report["delivered"] == report["due"] >= 30_000


def test_the_distance_for_a_low_rate(tmp_path: Path) -> None:
    _, *cells = blocks("tutorials/teraquop.md", "python")
    small = "TARGET = 1e-6\nP_BULK = 5e-5\nDISTANCES = {5e-4: [3, 5], 1.2e-3: [3, 5]}\n"
    check = "assert all(3 < a < b < c < 5 for a, b, c in zip(low, needed, high)) and needed[0] < needed[1]"
    (tmp_path / "notebook.py").write_text("".join([small, *cells, check]))
    fits = json.loads(run("python notebook.py; seamgrid analyze results --json", tmp_path))["suppression"]
    assert [fit["needed_distances"][0]["measured"] for fit in fits] == [True, True]
    assert (tmp_path / "distance.png").exists()


def test_examples_never_replace_a_users_files(tmp_path: Path) -> None:
    (tmp_path / "demo.toml").write_text("mine")
    seamgrid("examples", tmp_path)
    assert (tmp_path / "demo.toml").read_text() == "mine"
    assert (tmp_path / "threshold.toml").read_text() == (ROOT / "examples/threshold.toml").read_text()
