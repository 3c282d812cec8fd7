"""The distance benchmark runs on real units, and its output can be drawn."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import Run

SMALL = ("bench", "distance", "--p_bulk", 0.003, "--windows", 20)


@pytest.mark.parametrize("protocol", ["chain", "settle-alone"])
def test_reports_each_distance_and_plots(seamgrid: Run, tmp_path: Path, protocol: str) -> None:
    text = seamgrid(*SMALL, "--distances", "3,5", "--grid", "2x1x2", "--protocol", protocol, "--json").stdout
    points = json.loads(text)
    assert [(point["distance"], point["units"]) for point in points] == [(3, 4), (5, 4)]
    for point in points:
        assert point["window_us_per_round"] > 0
        assert point["pipelined_us_per_round"] > 0
        assert point["exchanges_p99"] >= 1

    results, plot = tmp_path / "results.json", tmp_path / "plot.png"
    results.write_text(text)
    subprocess.run([sys.executable, "-m", "seamgrid.distance_plot", results, "--out", plot], check=True)
    assert plot.read_bytes().startswith(b"\x89PNG")


def test_small_distances_get_one_unit(seamgrid: Run) -> None:
    assert seamgrid(*SMALL, "--distances", 5).stdout.splitlines()[-1].split()[:3] == ["5", "1", "1x1x1"]


def test_a_chain_cuts_only_time(seamgrid: Run) -> None:
    done = seamgrid(*SMALL, "--distances", 5, "--grid", "2x2x1", "--protocol", "chain", check=False)
    assert done.returncode == 1
    assert "2x1xT" in done.stderr


@pytest.mark.parametrize("flag", ["--grid", "--protocol", "--rule"])
def test_names_a_bad_value(seamgrid: Run, flag: str) -> None:
    done = seamgrid(*SMALL, flag, "nonsense", check=False)
    assert done.returncode == 1
    assert "nonsense" in done.stderr
