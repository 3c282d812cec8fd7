"""What run.json says of each run, and what rests on that."""

import json
from pathlib import Path

import pytest

import seamgrid as sg
from harness import seamgrid
from sweeping import SMALL, Sweep


def test_sweeps_and_jobs_list_their_entries_in_the_workloads_order(
    cluster_file: Path, tmp_path: Path
) -> None:
    entry = {**SMALL, "max_shots": 5}
    sweep = Sweep(tmp_path, {**entry, "distance": [5, 3]}, {**entry, "distance": 4, "logged": True}, entry)
    ids = {point["d"]: point["strong_id"] for point in sweep.run(None, "--plots=false")["points"]}
    job = sg.Cluster(cluster_file).submit(sweep.workload).wait()
    job.fetch(tmp_path / "fetched")
    job.delete()
    for out in (sweep.out, tmp_path / "fetched"):
        (run,) = json.loads((out / "run.json").read_text())["runs"]
        assert run["entries"] == [{"strong_id": ids[d], "unlogged": d != 4} for d in (5, 3, 4, 3)]


@pytest.mark.parametrize("estimator", ["counting", "splitting"])
def test_an_older_list_of_runs_is_refused(tmp_path: Path, estimator: str) -> None:
    lists = []
    for error in (0.2, 0.1):
        sweep = Sweep(
            tmp_path,
            {**SMALL, "rounds_per_shot": 3, "estimator": estimator, "max_relative_error": error},
            seed=1,
        )
        sweep.run(None, "--plots=false")
        lists.append((sweep.out / "run.json").read_bytes())
    (sweep.out / "run.json").write_bytes(lists[0])
    before = (sweep.out / "tallies.json").read_bytes()
    assert "run.json is older" in seamgrid("sweep", sweep.workload, "--out", sweep.out, check=False).stderr
    assert (sweep.out / "tallies.json").read_bytes() == before
    (sweep.out / "run.json").write_bytes(lists[1])
    assert sweep.run(None, "--plots=false")["run"] == 3
