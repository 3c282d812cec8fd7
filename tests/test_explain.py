"""`seamgrid explain` finds a failed shot again, with the faults that were drawn."""

import json
from collections import Counter
from pathlib import Path

import pytest

import seamgrid as sg
from harness import seamgrid
from noisy_circuits import noisy_idling
from sweeping import SMALL, Sweep


@pytest.mark.parametrize("channel", ["PAULI_CHANNEL_1(0.1, 0.05, 0.1)", "PAULI_CHANNEL_1(0.1, 0.05, 0.6)"])
def test_the_faults_add_up_to_the_shot_that_the_sweep_saved(channel: str, tmp_path: Path) -> None:
    noisy_idling(12, channel).to_file(tmp_path / "own.stim")
    sweep = Sweep(tmp_path, {"circuit": "own.stim", "max_errors": 2}, seed=1)
    sweep.run(None, "--plots=false")
    Sweep(tmp_path, {"circuit": "own.stim", "max_errors": 5}).run(None, "--plots=false", "--save_failures", 3)
    seamgrid("explain", sweep.out, "--failure", 4)
    saved, described, drawn = (
        next(sweep.out.glob(f"failed_shots/*.{kind}")) for kind in ("dets", "json", "png")
    )
    shot = json.loads(described.read_text())
    flips = Counter(f"D{detector}" for fault in shot["faults"] for detector in fault["detectors"])
    flips.update(f"L{observable}" for fault in shot["faults"] for observable in fault["observables"])
    assert {name for name, count in flips.items() if count % 2} == set(
        saved.read_text().splitlines()[1].split()[1:]
    )
    assert shot["wrong_observables"] == [0]
    assert drawn.stat().st_size > 10_000
    assert "only 5 errors" in seamgrid("explain", sweep.out, "--failure", 6, check=False).stderr


def test_it_takes_a_jobs_results_but_not_those_of_streams(cluster_file: Path, tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_errors": 3})
    job = sg.Cluster(cluster_file).submit(sweep.workload).wait()
    job.fetch(tmp_path / "fetched")
    assert (
        f"Shot {job.stats()[0].shots - 1}:"
        in seamgrid("explain", tmp_path / "fetched", "--failure", 3).stdout
    )
    job.delete()
    sweep.run(None, "--plots=false", "--cluster", cluster_file)
    assert "used --cluster" in seamgrid("explain", sweep.out, check=False).stderr
