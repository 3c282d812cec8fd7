"""Work that costs far more than its estimate ends, or is refused, and holds up nobody else."""

import json
import os
import resource
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import seamgrid as sg
from client.test_room import noisy_model
from disks.test_catalog_disks import MakeCluster
from harness import Cluster, MakeReleasesCluster, is_running, wait_until
from jobs import Job, generators_of, peak_mib
from sweeping import SMALL, Sweep

WHOLE_SHOTS = {
    "distance": 9,
    "p_bulk": 0.005,
    "rounds_per_shot": 40_000,
    "core": 0,
    "count": 12,
    "rate": 10_000,
}


def test_slow_shots_are_counted_a_few_at_a_time(make_cluster: MakeCluster, tmp_path: Path) -> None:
    codes = range(2048)  # Each has a gap to find, and hardly a defect.
    body = "".join(
        f"error(3e-4) D{2 * k} L{k}\nerror(3e-4) D{2 * k} D{2 * k + 1}\nerror(3e-4) D{2 * k + 1}\n"
        for k in codes
    )
    body += "".join(f"detector({k}, 0) D{k}\n" for k in range(4096))
    links = "".join(f"error(3e-4) D{k} D{k + 4096}\n" for k in range(4096))
    (tmp_path / "slow.dem").write_text(f"repeat 40 {{\n{body}{links}shift_detectors(0, 1) 4096\n}}\n{body}")
    job = Job(make_cluster(1, "--units", 1), Sweep(tmp_path, {"dem": "slow.dem", "gaps": True}, seconds=3600))
    assert job.wait_for_shots()[0] < 5000  # By their defects, a lease would have twice as many.


def test_whole_shots_that_do_not_fit_together_are_refused(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--unread_mib", 4)
    refused = cluster.run("submit", Sweep(tmp_path, WHOLE_SHOTS, seconds=5).workload, check=False)
    assert "no room for the windows" in refused.stderr


def test_a_job_whose_shots_lack_room_goes_on_once_they_have_it(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    job = Job(cluster, Sweep(tmp_path, WHOLE_SHOTS, seconds=3600))
    wait_until(lambda: job.show()["started"])
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    log = cluster.directory / "node0/jobs/generator.log"
    wait_until(lambda: "the shot can't be finished" in log.read_text())
    (before,) = job.shots()
    cluster.run("user", "limit", "default", "--unread_mib", 100)
    wait_until(lambda: job.shots() > [before + 12])
    cluster.run("job", "cancel", job.id)
    assert job.show()["state"] == "cancelled"


def test_a_job_that_has_its_room_back_does_not_fail_later(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    job = Job(cluster, Sweep(tmp_path, WHOLE_SHOTS, seconds=3600))
    wait_until(lambda: job.show()["started"])
    lowered = time.monotonic()
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    log = cluster.directory / "node0/jobs/generator.log"
    wait_until(lambda: "the shot can't be finished" in log.read_text())
    time.sleep(18)
    before = job.shots()
    cluster.run("user", "limit", "default", "--unread_mib", 100)
    wait_until(lambda: job.shots() > before or job.show()["state"] == "failed")
    stuck_s = time.monotonic() - lowered
    time.sleep(20)
    assert job.show()["state"] == "running" or stuck_s > 30


def test_jobs_fail_that_a_lowered_limit_leaves_no_room(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--streams", 12)
    running, queued = (Job(cluster, Sweep(tmp_path, WHOLE_SHOTS, seconds=3600)) for _ in range(2))
    wait_until(lambda: running.show()["started"])
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    for job, cause in (queued, "may now have 1048576"), (running, "the shot can't be finished"):
        assert cause in cluster.run("job", "wait", job.id, check=False).stderr + job.show()["failure"]
        assert job.show()["state"] == "failed"


@pytest.mark.filterwarnings("ignore:a buffer of")
def test_a_job_that_no_longer_fits_fails_beside_idle_and_unread_streams(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    client = sg.Cluster(cluster.file)
    model = noisy_model(core=8000)
    with client.open_producer("unread", model) as unread:
        unread.append_shots(np.ones((100, 24 * 101), bool))
    with client.open_producer("idle", model):
        job = Job(cluster, Sweep(tmp_path, {**WHOLE_SHOTS, "start_s": 5}, seconds=3600))
        wait_until(lambda: job.show()["started"])
        cluster.run("user", "limit", "default", "--unread_mib", 1)
        wait_until(lambda: "the shot can't be finished" in job.show()["failure"])


def test_a_job_that_fits_waits_for_the_room_of_one_that_goes_on(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    wide = {**SMALL, "rate": 1, "rounds_per_shot": 0, "core": 30_000, "count": 20, "stop_s": 10**6}
    holder = Job(cluster, Sweep(tmp_path / "holder", wide))  # It reserves 5.9 MiB.
    small = {**WHOLE_SHOTS, "count": 1, "rounds_per_shot": 20_000}  # It reserves under 1 MiB.
    job = Job(cluster, Sweep(tmp_path / "job", small, seconds=3600))
    wait_until(lambda: holder.show()["started"] and job.show()["started"])
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    log = cluster.directory / "node0/jobs/generator.log"
    wait_until(lambda: "the shot can't be finished" in log.read_text())
    time.sleep(40)  # A job that is to blame fails by then.
    before = job.shots()
    cluster.run("job", "cancel", holder.id)
    assert job.show()["state"] == "running"
    wait_until(lambda: job.shots() > before)


def test_a_run_keeps_the_room_that_an_earlier_release_gave_it(
    releases_cluster: MakeReleasesCluster, tmp_path: Path
) -> None:
    cluster = releases_cluster("c689fd7a")
    cluster.old_run("user", "limit", "default", "--unread_mib", 2)
    workload = Sweep(tmp_path, {**WHOLE_SHOTS, "count": 2}, seconds=3600).workload
    job = cluster.old_run("submit", workload).stdout.split()[-1]
    cluster.upgrade()

    def counted() -> int:
        shown = json.loads(cluster.run("job", "show", job, "--json").stdout)
        assert shown["state"] != "failed", shown["failure"]
        return sum(point["shots"] or 0 for point in shown["points"])

    for _ in range(2):  # The first rise may be what was counted before.
        wait_until(partial(lambda before: counted() > before, counted()))


def test_gaps_that_fall_behind_show_as_lag(make_cluster: MakeCluster, tmp_path: Path) -> None:
    entry = {"distance": 21, "modules": [1, 1], "p_bulk": 1e-4, "rounds_per_shot": 21, "rate": 100_000}
    job = Job(make_cluster(1), Sweep(tmp_path, {**entry, "gaps": True, "count": 8}, seconds=3600))
    wait_until(lambda: job.show()["lag_ms"]["max"] > 3000)


def test_gaps_keep_to_their_users_memory(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])  # Each thread for gaps still takes the memory of one shot.
    try:
        cluster = make_cluster(1, "--units", 1)
    finally:
        os.sched_setaffinity(0, cores)
    cluster.run("user", "limit", "default", "--model_mib", 16)
    noises = [1e-4 + 1e-6 * point for point in range(28)]
    entry = {"distance": 5, "p_bulk": noises, "p_seam": 1e-3, "rounds_per_shot": 3500, "gaps": True}
    endless = {**SMALL, "rate": 0.001, "stop_s": 10**6}  # The generator lasts as long as the job.
    job = Job(cluster, Sweep(tmp_path, {**entry, "rate": 3500, "max_shots": 2}, endless))
    wait_until(lambda: job.shots().count(2) == len(noises))
    (generator,) = generators_of(cluster.node(0)["pid"])
    assert peak_mib(generator) < 350


def test_a_window_too_large_for_the_reference_is_not_compared(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    entry = {
        "distance": 15,
        "p_bulk": 1e-7,
        "p_seam": 1e-7,
        "rounds_per_shot": 20_000,
        "core": 0,
        "max_shots": 1,
    }
    report = Job(make_cluster(1, "--units", 1), Sweep(tmp_path, entry)).finish()
    assert report["unlogged"]["shots"] == 1
    assert report["unlogged"]["reference_rounds"] == 0


def test_long_runs_of_splitting_leave_another_user_a_share(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1, "--units", 1)
    entry: dict[str, Any] = {"p_bulk": 0.001, "p_seam": 0.01, "estimator": "splitting"}
    long = {**entry, "user": "ada", "distance": 25, "rounds_per_shot": 300, "rule": "accurate"}
    ada = Job(cluster, Sweep(tmp_path / "ada", long, seconds=3600))
    wait_until(lambda: ada.show()["seconds"] > 1)
    bob = Job(
        cluster,
        Sweep(tmp_path / "bob", {**entry, "user": "bob", "distance": 3, "rounds_per_shot": 3}, seconds=3600),
    )
    wait_until(lambda: bob.show()["points"][0].get("splitting", {}).get("runs"))
    assert not ada.show()["points"][0].get("splitting", {}).get("trial_runs")


def test_gaps_hold_up_no_other_users_streams(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1, "--units", 1)
    hog = {
        "distance": 21,
        "modules": [1, 1],
        "p_bulk": 1e-4,
        "rounds_per_shot": 21,
        "rate": 20_000,
        "gaps": True,
    }
    ada = Job(cluster, Sweep(tmp_path / "ada", {**hog, "user": "ada", "count": 60}, seconds=3600))
    wait_until(lambda: ada.show()["seconds"] > 2)
    bob = Job(cluster, Sweep(tmp_path / "bob", {**SMALL, "user": "bob", "rate": 1000}, seconds=3))
    wait_until(lambda: bob.show()["state"] == "done")
    assert ada.show()["state"] == "running"
    assert bob.show()["lag_ms"]["p50"] < 2000


@pytest.mark.parametrize(
    ("entry", "cores"),
    [
        ({"distance": 21, "modules": [1, 1], "p_bulk": 1e-4, "rate": 20_000, "gaps": True, "count": 8}, 0.1),
        ({"distance": 9, "p_bulk": 0.001, "p_seam": 0.01, "estimator": "splitting"}, 0.1),
        # A busy machine may leave splitting only a tenth of a core, limit or no limit.
        ({"distance": 9, "p_bulk": 0.001, "p_seam": 0.01, "estimator": "splitting"}, 0.02),
    ],
    ids=["gaps", "splitting", "splitting on a busy machine"],
)
def test_a_generator_keeps_to_a_users_cores(
    make_cluster: MakeCluster, tmp_path: Path, entry: dict[str, object], cores: float
) -> None:
    cluster = make_cluster(1, "--units", 1)
    cluster.run("user", "limit", "default", "--cores", cores)
    job = Job(cluster, Sweep(tmp_path, {**entry, "rounds_per_shot": 21}, seconds=3600))
    wait_until(lambda: job.show()["seconds"] > 5)
    (generator,) = generators_of(cluster.node(0)["pid"])

    def background_seconds() -> float:
        threads = [
            path.read_text().rpartition(") ")[2].split()
            for path in Path(f"/proc/{generator}/task").glob("*/stat")
        ]
        usual = int(threads[0][16])
        ticks = sum(
            int(stat[11]) + int(stat[12])
            for stat in threads
            if int(stat[16]) >= min(usual + 10, 19) or int(stat[38]) == os.SCHED_IDLE
        )
        return ticks / os.sysconf("SC_CLK_TCK")

    before, began = background_seconds(), time.monotonic()
    wait_until(lambda: background_seconds() > before + 20 * cores)
    assert (background_seconds() - before) / (time.monotonic() - began) < 2 * cores


def test_streams_without_a_clock_stop_near_their_max_errors(cluster: Cluster, tmp_path: Path) -> None:
    entry = {
        "count": 3,
        "distance": 3,
        "p_bulk": 0.01,
        "rounds_per_shot": 3,
        "max_errors": 2000,
        "logged": True,
    }
    (point,) = Job(cluster, Sweep(tmp_path, entry)).finish()["points"]
    assert 2000 <= point["errors"] < 4000


def test_a_generator_outlives_a_window_that_it_lacks_the_memory_to_compare(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1, "--units", 1)
    entry = {"distance": 15, "p_bulk": 1e-5, "p_seam": 1e-5, "rounds_per_shot": 10_000, "core": 0}
    job = Job(cluster, Sweep(tmp_path, {**entry, "rate": 1000}, seconds=3600))
    wait_until(lambda: job.show()["started"])
    (generator,) = generators_of(cluster.node(0)["pid"])
    used = int(Path(f"/proc/{generator}/statm").read_text().split()[5]) * resource.getpagesize()
    owner = Path(f"/proc/{generator}").stat()
    limit = ["prlimit", f"--pid={generator}", f"--data={used + (20 << 20)}"]
    subprocess.run(limit, check=True, user=owner.st_uid, group=owner.st_gid)
    log = cluster.directory / "node0/jobs/generator.log"
    wait_until(lambda: "memory" in log.read_text() or not is_running(generator))
    before = job.shots()
    wait_until(lambda: job.shots() > before)
    assert is_running(generator)
