"""A job's streams are the job's alone."""

from pathlib import Path

import pytest

import seamgrid
from cluster.test_users import add_user
from disks.test_catalog_disks import MakeCluster
from job.test_job_faults import FOR_EVER
from jobs import Job
from sweeping import Sweep


def test_a_user_cannot_save_a_cursor_of_her_job(make_cluster: MakeCluster, tmp_path: Path) -> None:
    ada = add_user(make_cluster(1, "--tls"), "ada", tmp_path)
    Job(ada, Sweep(tmp_path / "job", FOR_EVER)).wait_for_shots()
    with pytest.raises(seamgrid.Error, match="only the job may use it"):
        seamgrid.Cluster(ada.file).open_consumer(ada.status()["streams"][0]["name"])
