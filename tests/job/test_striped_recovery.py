"""A striped job goes on after `recover`."""

import shutil
from pathlib import Path

from disks.test_catalog_disks import MakeCluster
from harness import wait_until
from job.test_job_files import answers, start
from job.test_striped_jobs import NOISY
from job.test_thin_jobs import kill_all
from jobs import Job, counts
from sweeping import Sweep


def test_a_substream_whose_rounds_recover_has_lost_starts_again(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--units", 1)
    cluster.down()
    cluster.file.write_text('job_copies = "majority"\n' + cluster.file.read_text())
    cluster.up("--units", 1)
    stream = {**NOISY, "rate": 10_000, "max_shots": 20_000}
    job = Job(cluster, Sweep(tmp_path / "job", {**stream, "substreams": 30}, seed=7))
    job.wait_for_shots()
    kill_all(cluster)
    for node in range(3):
        shutil.rmtree(cluster.directory / f"node{node}")
    for node in range(5):
        start(cluster, node)
    wait_until(lambda: all(answers(cluster, node) for node in range(5)))
    cluster.run("recover", "--yes")
    undisturbed = Sweep(tmp_path / "undisturbed", {**stream, "rate": 10**6}, seed=7).run(None)
    assert counts(job.finish()) == counts(undisturbed)
