"""A job's striped stream counts what the same stream does unstriped."""

import json
import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import seamgrid as sg
from disks.test_catalog_disks import MakeCluster
from harness import Cluster, seamgrid, wait_until
from jobs import Job, counts, generators_of
from sweeping import SMALL, Sweep

NOISY = {**SMALL, "p_bulk": 0.006, "rate": 20_000}


def results(report: Any) -> Any:
    return counts(report), [(row["delivered"], row["defects"]) for row in report["by_stream"]]


def test_it_is_one_stream_with_an_unstriped_ones_counts(cluster: Cluster, tmp_path: Path) -> None:
    def run(substreams: int) -> Any:
        streams = [
            {**NOISY, "max_shots": 3000},
            {**NOISY, "rounds_per_shot": 700, "max_shots": 41, "count": 2, "rule": "ensemble"},
            {**NOISY, "rounds_per_shot": 0, "stop_s": 1.2345, "distance": 5},
        ]
        striped = [{**stream, "substreams": substreams} for stream in streams]
        return Job(cluster, Sweep(tmp_path / str(substreams), *striped, seed=7)).finish()

    whole, striped = run(1), run(3)
    assert results(striped) == results(whole)
    assert sum(errors for _, errors in counts(whole).values()) > 20
    assert [row["substreams"] for row in whole["by_stream"] + striped["by_stream"]] == [1] * 4 + [3] * 4
    assert striped["due"] == striped["delivered"] == whole["delivered"]
    assert striped["reference_sample"]["rounds"] > 0


def test_kills_of_generators_and_of_a_machine_change_no_count(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--units", 1)
    streams = [
        {**NOISY, "max_shots": 12_000, "rate": 10_000},
        {**NOISY, "rounds_per_shot": 0, "stop_s": 12, "rate": 5000},
    ]
    whole = Job(cluster, Sweep(tmp_path / "whole", *streams, seed=7))
    job = Job(cluster, Sweep(tmp_path / "striped", *({**s, "substreams": 3} for s in streams), seed=7))

    def await_more_shots() -> None:
        before = sum(job.shots())
        wait_until(lambda: sum(job.shots()) > before or before >= 12_000, 60)

    # One of the three has each joiner.
    for node in range(3):
        await_more_shots()
        for pid in generators_of(cluster.node(node)["pid"]):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    await_more_shots()
    cluster.kill(0)
    report = job.finish()
    assert results(report) == results(whole.finish())
    assert all(row["moves"] > 0 for row in report["by_stream"])


def test_closing_its_head_fails_the_job_which_keeps_its_counts(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--units", 1)
    job = Job(cluster, Sweep(tmp_path, {**NOISY, "rate": 5000, "substreams": 2}, seconds=3600))
    (shots,) = job.wait_for_shots()
    head = min(stream["name"] for stream in json.loads(cluster.run("stream", "list", "--json").stdout))
    with sg.Cluster(cluster.file) as client:
        client.open_producer(head, client.open_consumer(head).model).close(120)
    del client
    wait_until(lambda: job.show()["state"] == "failed")
    assert "closed it" in job.show()["failure"]
    assert job.shots()[0] >= shots


def test_a_job_stripes_only_a_stream_that_needs_most_of_a_node(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--units", 1)
    fast = {**SMALL, "rate": 10**8, "max_shots": 1000}
    streams = [
        fast,
        {**fast, "rate": 1000, "max_shots": 10, "basis": "X"},
        {**fast, "distance": 4, "max_errors": 5},
    ]
    report = Job(cluster, Sweep(tmp_path, *streams)).finish()
    assert [row["substreams"] for row in report["by_stream"]] == [3, 1, 1]


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"rate": 100, "gaps": True}, "its point has `gaps`"),
        ({"rate": 100, "max_errors": 5}, "its point has `max_errors`"),
        ({}, "needs a `rate`"),
        ({"rate": 100, "substreams": 65}, "64"),
        ({"rate": 100, "substreams": "3"}, "without quotes"),
    ],
)
def test_what_cannot_be_striped_is_refused(
    cluster: Cluster, tmp_path: Path, keys: dict[str, object], cause: str
) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 10, "substreams": 2, **keys})
    refused = cluster.run("submit", sweep.workload, check=False)
    assert refused.returncode in (1, 2)
    assert cause in refused.stderr


def test_a_sweep_stripes_only_if_told_and_counts_the_same(cluster: Cluster, tmp_path: Path) -> None:
    def run(**keys: int) -> Any:
        streams = [
            {**NOISY, "max_shots": 3000, "gaps": True},
            {**NOISY, "rounds_per_shot": 0, "stop_s": 1.2345, "distance": 5},
        ]
        sweep = Sweep(tmp_path / str(len(keys)), *({**stream, **keys} for stream in streams), seed=7)
        cluster.run("sweep", sweep.workload, "--out", sweep.out)
        return sweep.report()

    whole, striped = run(), run(substreams=3)
    assert results(striped) == results(whole)
    assert [row["substreams"] for row in whole["by_stream"] + striped["by_stream"]] == [1, 1, 3, 3]
    assert [stream for stream in cluster.status()["streams"] if "sweep" in stream["name"]] == []


def test_users_are_told_how_many_machines_a_clock_needs(cluster: Cluster, tmp_path: Path) -> None:
    def said(rate: int) -> str:
        workload = Sweep(tmp_path / str(rate), {**SMALL, "rate": rate, "max_shots": 10}).workload
        results = seamgrid("sweep", workload, "--check"), cluster.run("submit", workload)
        cluster.run("job", "wait", results[1].stdout.split()[-1])
        return "".join(result.stdout + result.stderr for result in results)

    assert "machines" not in (slow := said(1000))
    assert "is small" not in slow
    assert "machines of 8 cores. One stream needs several of them" in (fast := said(10**8))
    assert "MB/s to its disk, and its network carries" in fast
    assert "the cluster is small for these clocks" in fast


def test_many_slow_streams_want_more_cores_than_one_with_all_their_rounds(
    cluster: Cluster, tmp_path: Path
) -> None:
    def wanted(count: int) -> float:
        stream = {**SMALL, "count": count, "rate": 40_000 / count, "max_shots": count}
        job = Job(cluster, Sweep(tmp_path / str(count), stream))
        job.finish()
        return float(job.show()["cores_wanted"])

    assert wanted(200) > 0.2 > wanted(1)
