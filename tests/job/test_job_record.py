"""Each job keeps what it has used, how late it was, and why it waited or failed."""

import json
import re
from pathlib import Path
from typing import Any

import pytest

import seamgrid
from cluster.test_status_page import fetch, page_url
from cluster.test_users import add_user
from disks.test_catalog_disks import MakeCluster
from harness import Cluster, children, wait_until
from job.test_job_faults import FOR_EVER
from jobs import Job, cpu_seconds
from sweeping import SMALL, Sweep

KEYS = ("core_seconds", "lag_p99_ms", "reason")


def listed(cluster: Cluster, *flags: object) -> dict[str, Any]:
    return {job["id"]: job for job in json.loads(cluster.run("job", "list", "--json", *flags).stdout)}


def test_the_record_agrees_with_the_reports_and_outlasts_the_nodes(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls", "--units", 1)
    ada = add_user(cluster, "ada", tmp_path)
    clocked = Job(ada, Sweep(tmp_path / "clocked", {**SMALL, "rate": 10_000}, seconds=3))
    report = clocked.finish()
    unlogged = Job(ada, Sweep(tmp_path / "unlogged", {**SMALL, "max_shots": 300_000}))
    unlogged.finish()
    before = listed(ada)
    assert before[clocked.id]["lag_p99_ms"] == report["lag_ms"]["p99"] > 0
    assert before[clocked.id]["core_seconds"] > 0
    assert before[unlogged.id]["lag_p99_ms"] is None
    assert before[unlogged.id]["core_seconds"] + 0.01 >= unlogged.sweep.stats()[0].seconds > 0
    for job in (clocked, unlogged):
        assert all(job.show()[key] == before[job.id][key] for key in KEYS)

    cluster.down()
    cluster.up()
    cluster.kill(0)
    assert listed(ada, "--since", "12h") == before
    assert listed(ada, "--since", "0s") == {}
    status = json.loads(cluster.run("status", "--json", check=False).stdout)
    (user,) = (user for user in status["users"] if user["name"] == "ada")
    assert user["core_seconds"] == pytest.approx(
        sum(job["core_seconds"] for job in before.values()), abs=0.02
    )
    assert status["job_counts"]["done"] == 2


def test_a_counted_job_is_charged_for_its_shots_only_once(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1, "--units", 1)
    node = cluster.node(0)["pid"]
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "distance": 7}, seconds=3600))
    wait_until(lambda: job.show()["core_seconds"] > 12, timeout_s=300)
    assert job.show()["core_seconds"] < 1.1 * sum(map(cpu_seconds, [node, *children(node)]))


def test_a_queued_job_and_a_failed_one_say_why(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--new", "--streams", 1)
    first, second = (Job(cluster, Sweep(tmp_path / name, FOR_EVER)) for name in "ab")
    first.wait_for_shots()
    cause = "for room within user default's limit on streams"
    wait_until(lambda: listed(cluster)[second.id]["reason"] == f"waits {cause}")
    wait_until(lambda: listed(cluster)[first.id]["core_seconds"] > 0)
    assert 'seamgrid_jobs{state="queued"} 1\n' in fetch(page_url(cluster) + "metrics")

    seamgrid.Cluster(cluster.file).delete_stream(cluster.status()["streams"][0]["name"])
    second.wait_for_shots()
    jobs = listed(cluster)
    assert jobs[second.id]["reason"] == f"waited {cause}"
    assert jobs[first.id]["reason"] == jobs[first.id]["failure"] != ""
    metrics = fetch(page_url(cluster) + "metrics")
    assert 'seamgrid_jobs_failed{user="default"} 1\n' in metrics
    assert re.search(rf'^seamgrid_job_core_seconds{{id="{first.id}",user="default"}} \d', metrics, re.M)
    wait_until(lambda: "waited for room" in fetch(page_url(cluster)))


def test_a_job_says_that_another_client_holds_its_stream(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    job = Job(cluster, Sweep(tmp_path, FOR_EVER))
    (before,) = job.wait_for_shots()
    with seamgrid.Cluster(cluster.file).open_consumer(cluster.status()["streams"][0]["name"]):
        wait_until(lambda: "another client" in job.show()["reason"])
    wait_until(lambda: job.show()["reason"].startswith("waited for") and job.shots()[0] > before)


def test_a_time_needs_its_unit(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1)
    for time in ("12", "-1h", "soon"):
        assert "--since" in cluster.run("job", "list", f"--since={time}", check=False).stderr
