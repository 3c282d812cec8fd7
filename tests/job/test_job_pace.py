"""A user can see how a job fares, and why it is slow."""

import re
from pathlib import Path
from typing import Any

import pytest

from cluster.test_ownership import NOBODY, get, needs_root
from cluster.test_status_page import fetch, page_url
from disks.test_catalog_disks import MakeCluster
from harness import wait_until
from jobs import Job
from sweeping import SMALL, Sweep


def test_a_job_that_is_behind_has_time_left_and_a_backlog_everywhere(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1, "--units", 1)
    cluster.run("user", "limit", "default", "--new", "--cores", 0.1)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "distance": 7, "rate": 10**8}, seconds=2))
    shown: dict[str, Any] = {}

    def is_seen_behind() -> bool:
        shown.update(job.show())
        return shown["seconds"] > 2 and (shown["seconds_left"] or 0) > 10 and shown["now"]["lag_ms"] > 1000

    wait_until(is_seen_behind)
    assert 10**8 < shown["now"]["backlog"] <= 2 * 10**8
    assert 0 < shown["now"]["cores"] < shown["cores"]
    assert "its clocks want about" in cluster.run("job", "show", job.id).stdout
    wait_until(
        lambda: any(listed["now"] and listed["now"]["backlog"] > 10**8 for listed in cluster.status()["jobs"])
    )
    wait_until(
        lambda: re.search(rf"^{job.id} .* [12]\d{{8}} ", cluster.run("status", check=False).stdout, re.M)
    )
    metric = rf'^seamgrid_job_backlog_rounds{{id="{job.id}",user="default"}} [12]\d{{8}}$'
    wait_until(lambda: re.search(metric, fetch(page_url(cluster) + "metrics"), re.M))


@pytest.mark.parametrize(("count", "rate", "taken"), [(1, 20, 0.4), (20, 1000, 1.2)])
def test_a_jobs_cores_include_the_wake_ups_that_the_queue_leaves_out(
    make_cluster: MakeCluster, tmp_path: Path, count: int, rate: int, taken: float
) -> None:
    """`taken` is what three nodes take for such slow streams (journal/measurements/sizing.md)."""
    slow = {**SMALL, "count": count, "rate": rate, "max_shots": count}
    job = Job(make_cluster(3, "--units", 1), Sweep(tmp_path, slow))
    job.finish()
    shown = job.show()
    assert shown["cores_wanted"] < taken / 4
    assert taken / 1.5 < shown["cores"] < 1.5 * taken


def test_job_show_agrees_with_the_report(make_cluster: MakeCluster, tmp_path: Path) -> None:
    job = Job(make_cluster(1), Sweep(tmp_path, {**SMALL, "rate": 1000, "max_shots": 100}))
    report, shown = job.finish(), job.show()
    assert shown["lag_ms"]["max"] > 0
    for key in ("lag_ms", "worst_stream_lag_p99_ms", "refused"):
        assert shown[key] == report[key]
    assert shown["now"] is None


@needs_root
def test_a_jobs_link_shows_a_stranger_only_that_job(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    own, other = (Job(cluster, Sweep(tmp_path / name, {**SMALL, "max_shots": 10})) for name in "ab")
    page = ("127.0.0.1", cluster.node(0)["page_port"])
    link = own.show()["page"]
    wait_until(lambda: other.id in get(page, "/", 0))
    wait_until(lambda: own.id in get(page, link, NOBODY))
    assert other.id not in get(page, link, NOBODY)
    for path in ("/", "/status.json", "/metrics", "/job-", link[:-1], f"/job-{own.id}"):
        assert own.id not in get(page, path, NOBODY)
