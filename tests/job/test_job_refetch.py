"""`job fetch` into a directory that has more than the job."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster
from jobs import Job
from sweeping import SMALL, Sweep


@pytest.mark.parametrize("seed", [111, 222])
def test_a_fetch_replaces_no_run_that_a_restore_took_back(
    make_cluster: Callable[..., Cluster], tmp_path: Path, seed: int
) -> None:
    def sweep(shots: int, seed: int) -> Sweep:
        return Sweep(tmp_path / "sweep", {**SMALL, "max_shots": shots}, seed=seed)

    def extend(shots: int, seed: int) -> None:
        cluster.run("job", "extend", job.id, sweep(shots, seed).workload)
        cluster.run("job", "wait", job.id)

    def assert_kept() -> None:
        refused = cluster.run("job", "fetch", job.id, "--out", job.sweep.out, check=False)
        assert job.sweep.shots() == 2000
        assert refused.returncode == 1
        assert "a run 2 that job" in refused.stderr

    cluster = make_cluster(1)
    job = Job(cluster, sweep(1000, 1))
    job.finish()
    cluster.down()
    (node,) = cluster.directory.glob("node*/")
    backup = shutil.copytree(node, tmp_path / "backup")
    cluster.up()
    extend(2000, 111)
    job.fetch()
    cluster.down()
    shutil.rmtree(node)
    backup.rename(node)
    cluster.up()
    assert_kept()
    extend(3000, seed)
    assert_kept()
