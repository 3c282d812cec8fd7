"""`Job.wait` on a job whose later runs were queued behind one that failed."""

from pathlib import Path

import pytest

import seamgrid
from disks.test_catalog_disks import MakeCluster
from jobs import Job
from sweeping import SMALL, Sweep

ONE_REFUSED = {
    "distance": 3,
    "p_bulk": 0,
    "p_seam": [0.02, 0],
    "rounds_per_shot": 3,
    "estimator": "splitting",
    "max_relative_error": 0.1,
}


def test_a_refused_task_hides_no_failure_of_an_earlier_run(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1, "--units", 1)
    job = Job(cluster, Sweep(tmp_path / "first", {**SMALL, "rate": 1000}, seconds=3600))
    cluster.run("job", "extend", job.id, Sweep(tmp_path / "second", ONE_REFUSED, seed=1).workload)
    job.wait_for_shots()
    cluster.run("stream", "delete", f"job-{job.id}-1-0")
    with pytest.warns(match="could not go on"), pytest.raises(seamgrid.Error, match="in run 1, .*deleted"):
        seamgrid.Cluster(cluster.file).job(job.id).wait()


def test_a_refused_task_only_warns_though_a_run_waited_behind_it(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1, "--units", 1)
    # Another job's stream keeps both runs in the queue.
    cluster.run("user", "limit", "default", "--streams", 1)
    other = Job(cluster, Sweep(tmp_path / "other", {**SMALL, "rate": 1000}, seconds=3600))
    other.wait_for_shots()
    job = Job(
        cluster, Sweep(tmp_path / "first", ONE_REFUSED, {**SMALL, "rate": 1000, "max_shots": 5}, seed=1)
    )
    cluster.run("job", "extend", job.id, Sweep(tmp_path / "second", {**SMALL, "max_shots": 100}).workload)
    cluster.run("job", "cancel", other.id)
    with pytest.warns(match="could not go on"):
        seamgrid.Cluster(cluster.file).job(job.id).wait()
    assert [each["run"] for each in job.show()["failed_runs"]] == [1, 2]
