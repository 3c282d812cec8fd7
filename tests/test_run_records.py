"""What run.json says of each run, and what rests on that."""

import json
from pathlib import Path

import seamgrid as sg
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
