"""`seamgrid explain` finds a failed shot again, with the faults that were drawn."""

import json
from collections import Counter
from pathlib import Path

import pytest
import sinter

import seamgrid as sg
from harness import Cluster, seamgrid, wait_until
from jobs import leads
from noisy_circuits import noisy_idling
from seamgrid.circuits import modular_memory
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


def test_a_job_of_tasks_saves_a_sweeps_failed_shots_though_its_lead_is_killed(
    cluster: Cluster, tmp_path: Path
) -> None:
    tasks = [sinter.Task(circuit=modular_memory(distance=d, rounds=3, p_bulk=0.0003)) for d in (3, 5)]
    options = {"max_errors": 150, "seed": 2, "save_failures": 140}
    job = sg.Cluster(cluster.file).submit(tasks, **options)
    wait_until(lambda: sum(row.errors > 0 for row in job.stats()) == 2)
    job.fetch(tmp_path / "job")
    cluster.kill(next((node["id"] for node in cluster.status()["nodes"] if leads(cluster, node["id"])), 0))
    job.wait().fetch(tmp_path / "job")
    job.delete()
    point = sg.collect(tasks, out=tmp_path / "sweep", **options)[1].strong_id
    saved = []
    for out in (tmp_path / "job", tmp_path / "sweep"):
        seamgrid("explain", out, "--point", point, "--failure", 7)
        saved.append({f.name: f.read_text() for f in (out / "failed_shots").iterdir() if f.suffix != ".png"})
    assert saved[0] == saved[1]
    assert sorted(text.count("\n") for text in saved[0].values()) == [1, 140, 140]
    with pytest.raises(sg.Error, match="at most 5000 here"):
        sg.Cluster(cluster.file).submit(tasks, max_errors=1, save_failures=5001)
