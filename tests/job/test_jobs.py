"""Sweeps that run on the cluster, and outlive their submitter."""

import json
import os
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster.test_status_page import MARKUP, fetch, page_url
from cluster.test_users import add_user
from faults.machines import send
from harness import Cluster, kill, seamgrid, wait_until
from jobs import Job, counts, generators_of
from sweeping import SMALL, Sweep, bins

FOR_EVER = {**SMALL, "rate": 1000, "stop_s": 10**6}
LONG_SHOTS = {"distance": 3, "p_bulk": 0.0005, "p_seam": 0.004, "rounds_per_shot": 900}


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Apart from other modules', since a job's streams outlast it by a moment."""
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.destroy()


def job_streams(cluster: Cluster, job: Job) -> list[str]:
    return [stream["name"] for stream in cluster.status()["streams"] if job.id in stream["name"]]


def test_a_late_start_changes_no_count(shared: Cluster, tmp_path: Path) -> None:
    def workload(name: str, **late: object) -> Sweep:
        stream = {**SMALL, "max_shots": 9001, "count": 2}
        return Sweep(tmp_path / name, stream, {**stream, **late}, seed=3)

    job = Job(shared, workload("job", start_s=1))
    assert counts(job.finish()) == counts(workload("unlogged").run(None))


def test_a_job_counts_what_a_sweep_counts_and_can_be_extended(shared: Cluster, tmp_path: Path) -> None:
    def workload(name: str, shots: int, errors: int) -> Sweep:
        clocked = {**SMALL, "count": 3, "rate": 5000, "max_shots": shots, "gaps": True}
        logged = {**SMALL, "basis": "X", "count": 2, "logged": True, "max_shots": shots}
        unlogged = {**SMALL, "distance": [5, 7], "max_errors": errors, "max_shots": 20 * shots, "gaps": True}
        return Sweep(tmp_path / name, clocked, logged, unlogged, seed=7, name="mixed")

    job = Job(shared, workload("job", 1001, 500))
    local = workload("local", 1001, 500)
    expected = local.run(None)
    report = job.finish()
    assert counts(report) == counts(expected)
    assert report["delivered"] == report["due"] == 2 * 10 * 1001
    assert report["lag_ms"]["p50"] > 0
    assert report["unlogged"]["points"] == 2
    assert set(expected) - set(report) == {"lag_after_stop_ms"}
    wait_until(lambda: not job_streams(shared, job))

    shared.run("job", "extend", job.id, workload("job", 1500, 900).workload)
    report = job.finish()
    assert counts(report) == counts(workload("local", 1500, 900).run(None))
    assert job.fetch() == report
    assert {stat.strong_id: (stat.shots, stat.errors, stat.custom_counts) for stat in job.sweep.stats()} == {
        stat.strong_id: (stat.shots, stat.errors, stat.custom_counts) for stat in local.stats()
    }
    assert sum(bool(bins(stat)) for stat in job.sweep.stats()) == 3
    assert {"report-1.json", "workload-2.toml", "run.json", "error_rates.png"} <= set(
        os.listdir(job.sweep.out)
    )
    refused = shared.run("job", "fetch", job.id, "--out", local.out, check=False)
    assert "holds other results" in refused.stderr

    listed = seamgrid("job", "list", "--json", env={**os.environ, "SEAMGRID_CLUSTER": str(shared.file)})
    assert [(j["name"], j["state"], j["runs"]) for j in json.loads(listed.stdout) if j["id"] == job.id] == [
        ("mixed", "done", 2)
    ]
    shared.run("job", "delete", job.id)
    assert "there is no job" in shared.run("job", "show", job.id, check=False).stderr


def test_seconds_and_max_errors_stop_a_jobs_streams(shared: Cluster, tmp_path: Path) -> None:
    timed = Sweep(
        tmp_path / "timed",
        {**SMALL, "rate": 1003, "consumer_stall": {"at_s": 0, "for_s": 1}},
        {**SMALL, "rounds_per_shot": 0, "rate": 1000},
        {**LONG_SHOTS, "logged": True},
        {**SMALL, "distance": 5},
        seconds=2,
    )
    by_errors = Sweep(tmp_path / "errors", {**SMALL, "count": 2, "rate": 1000, "max_errors": 50})
    jobs = Job(shared, timed), Job(shared, by_errors)
    report = jobs[0].finish()
    assert [stream["delivered"] for stream in report["by_stream"][:2]] == [2006, 2000]
    assert {
        point["rounds"]: point["shots"]
        for point in report["points"]
        if point["rounds"] < 900 and point["d"] == 3
    } == {0: 1, 10: 200}
    assert jobs[1].finish()["points"][0]["errors"] >= 50


def test_a_cancelled_job_keeps_its_counts_and_makes_room_in_the_queue(
    shared: Cluster, tmp_path: Path
) -> None:
    # Its second clock would take every core, but starts only next year.
    vast = {**SMALL, "basis": "X", "rate": 10**9, "start_s": 10**7, "stop_s": 10**7 + 1}
    first = Job(shared, Sweep(tmp_path / "first", FOR_EVER, vast, name=MARKUP))
    wait_until(lambda: max(first.shots()) > 0)
    second = Job(shared, Sweep(tmp_path / "second", {**SMALL, "rate": 1000, "max_shots": 10}))
    unclocked = Job(shared, Sweep(tmp_path / "unclocked", {**SMALL, "max_shots": 10}))
    assert unclocked.finish()["points"][0]["shots"] == 10
    assert second.show()["state"] == "queued"
    assert "cancel it first" in shared.run("job", "delete", first.id, check=False).stderr

    seen = sum(point["shots"] for point in first.fetch()["points"])
    assert seen > 0
    assert first.show()["state"] == "running"
    wait_until(lambda: "<circle" in fetch(page_url(shared)))
    page = fetch(page_url(shared))
    assert first.id in page
    assert "queued" in page
    assert "<img" not in page

    shared.run("job", "cancel", first.id)
    assert first.show()["state"] == "cancelled"
    assert "cancelled" in shared.run("job", "wait", first.id, check=False).stderr
    assert sum(point["shots"] for point in first.fetch()["points"]) == first.sweep.shots() >= seen
    assert second.finish()["points"][0]["shots"] == 10


def test_a_job_whose_stream_is_deleted_fails_and_keeps_the_rest(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, Sweep(tmp_path, FOR_EVER, {**FOR_EVER, "basis": "X"}))
    job.wait_for_shots()
    shared.run("stream", "delete", job_streams(shared, job)[0])
    assert "streams were deleted" in shared.run("job", "wait", job.id, check=False).stderr
    assert job.show()["state"] == "failed"
    assert max(job.shots()) > 0


def test_a_jobs_spike_that_ends_after_its_stop_is_listed(shared: Cluster, tmp_path: Path) -> None:
    stalled = {**SMALL, "rate": 1000, "consumer_stall": {"at_s": 0, "for_s": 1000}}
    report = Job(shared, Sweep(tmp_path, stalled, seconds=1)).finish()
    worst = max(spike["max_lag_ms"] for spike in report["lag_spikes"]["worst"])
    assert worst == pytest.approx(report["lag_ms"]["max"], abs=0.01)


def test_a_stalled_consumer_does_not_defeat_max_errors(shared: Cluster, tmp_path: Path) -> None:
    shots_per_s, limit = 100, 100
    entry = {**SMALL, "p_bulk": 0.02, "rate": 10 * shots_per_s, "max_errors": limit}
    stalled = {**entry, "consumer_stall": {"at_s": 1, "for_s": 20}}
    (point,) = Job(shared, Sweep(tmp_path, stalled)).finish()["points"]
    assert 0 <= point["shots"] * (1 - limit / point["errors"]) / shots_per_s < 6


def test_a_job_outlives_its_machines(cluster: Cluster, tmp_path: Path) -> None:
    """The endless stream keeps the job running, whatever the faults take."""
    counted: list[dict[str, object]] = [
        {**LONG_SHOTS, "count": 6, "rate": 2000, "max_shots": 200},
        {**SMALL, "max_errors": 100_000},
    ]
    job = Job(cluster, Sweep(tmp_path / "job", *counted, {**FOR_EVER, "basis": "X", "count": 3}, seed=3))
    undisturbed = Sweep(
        tmp_path / "sweep",
        *({**entry, "rate": 10**6} if "rate" in entry else entry for entry in counted),
        seed=3,
    )
    expected = counts(undisturbed.run(None))

    def endless_rounds() -> list[int]:
        streams = cluster.status()["streams"]
        return [s["confirmed"] for s in streams if int(s["name"].split("-")[-1]) >= 6]

    def expect_all_to_move_on() -> None:
        before = endless_rounds()
        wait_until(lambda: all(now > then + 1000 for now, then in zip(endless_rounds(), before, strict=True)))

    job.wait_for_shots()
    data_dir = cluster.node(0)["data_dir"]
    cluster.kill(0)
    expect_all_to_move_on()
    shutil.rmtree(data_dir)
    cluster.up()
    (generator,) = generators_of(cluster.node(1)["pid"])
    os.kill(generator, signal.SIGSTOP)
    expect_all_to_move_on()
    send([generator], signal.SIGCONT)  # Unless its node has replaced it by now.
    for pid in [node["pid"] for node in cluster.status()["nodes"]]:
        kill(pid)
    cluster.up()
    expect_all_to_move_on()
    wait_until(lambda: expected.items() <= counts(job.show()).items())

    cluster.run("job", "cancel", job.id)
    report = job.fetch()
    assert expected.items() <= counts(report).items()
    assert [stream["delivered"] for stream in report["by_stream"][:6]] == [
        stream["delivered"] for stream in undisturbed.report()["by_stream"]
    ]
    assert report["moves"]["streams"] >= 3
    wait_until(lambda: not any(generators_of(node["pid"]) for node in cluster.status()["nodes"]))


def test_a_user_sees_and_touches_only_their_own_jobs(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    ada, grace = (add_user(cluster, name, tmp_path) for name in ("ada", "grace"))
    job = Job(ada, Sweep(tmp_path / "job", FOR_EVER))
    job.wait_for_shots()
    assert [stream["user"] for stream in cluster.status()["streams"]] == ["ada"]
    assert job.id not in grace.run("job", "list").stdout + grace.run("status", "--json").stdout
    for verb in (["show"], ["wait"], ["cancel"], ["delete"], ["fetch", "--out", tmp_path / "stolen"]):
        assert "there is no job" in grace.run("job", *verb, job.id, check=False).stderr
    assert "there is no job" in grace.run("job", "extend", job.id, job.sweep.workload, check=False).stderr
    assert job.show()["state"] == "running"
    cluster.run("job", "cancel", job.id)
    assert job.fetch()["points"][0]["shots"] > 0

    cluster.run("user", "limit", "grace", "--streams", 2)
    for entry, cause in [
        ({**FOR_EVER, "user": "ada"}, "only an administrator"),
        ({**SMALL, "max_shots": 1, "user": "ada"}, "only an administrator"),
        ({**FOR_EVER, "count": 3}, "the cluster allows 2"),
        ({**FOR_EVER, "distence": 3}, "distence"),
        (SMALL, "would never stop"),
    ]:
        refused = grace.run("submit", Sweep(tmp_path / "bad", dict(entry)).workload, check=False)
        assert refused.returncode == 1
        assert cause in refused.stderr
    assert json.loads(grace.run("job", "list", "--json").stdout) == []
