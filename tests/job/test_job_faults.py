"""One machine's trouble neither stops a job nor changes its result."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from operator import sub
from pathlib import Path

import pytest

from cluster.test_users import add_user
from harness import PROGRAM, ROOT, Cluster, children, paused, wait_until
from jobs import Job, generators_of
from sweeping import SMALL, Sweep

FOR_EVER = {**SMALL, "rate": 1000, "stop_s": 10**6}
UNLOGGED = {**SMALL, "max_shots": 10**15}
Restart = Callable[..., None]


@pytest.fixture
def restart(open_path: Path) -> Restart:
    """Starts a node again, with a wrong clock or cut off from some nodes' control ports."""
    library = open_path / "odd_machine.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests" / "odd_machine.c"], check=True)

    def run(
        cluster: Cluster, node: int, offset_s: int = 0, cut: tuple[int, ...] = (), is_down: bool = False
    ) -> None:
        ports = [int(cluster.node(other)["address"].split(":")[-1]) + 1 for other in cut]
        odd = {"CLOCK_OFFSET_S": str(offset_s), "CUT_PORTS": f",{','.join(map(str, ports))},"}
        if not is_down:
            cluster.kill(node)
        where = ["--cluster", cluster.file, "--id", node, "--dir", cluster.directory / f"node{node}"]
        words = ["setsid", "--fork", PROGRAM, "node", *map(str, where), "--units", "1"]
        subprocess.run(words, check=True, env=os.environ | odd | {"LD_PRELOAD": str(library)})
        wait_until(lambda: is_down or cluster.node(node)["state"] == "serving")

    return run


def state(job: Job) -> str:
    listed = json.loads(job.cluster.run("job", "list", "--json").stdout)
    return str(next(each["state"] for each in listed if each["id"] == job.id))


def is_etcd(pid: int) -> bool:
    return b"--data-dir" in Path(f"/proc/{pid}/cmdline").read_bytes()


def expect_to_count_on(job: Job, times: int = 3) -> None:
    for _ in range(times):
        before = sum(job.wait_for_shots())
        wait_until(lambda: sum(job.shots()) > before, 60)  # noqa: B023


def test_a_generator_that_keeps_dying_stops_no_job(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.node(0)["pid"]
    log = cluster.directory / "node0/jobs/generator.log"
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 1000}))
    spells = 0

    def has_ended() -> bool:
        nonlocal spells
        if log.exists() and (seen := log.read_text().count("] leading")) > spells:
            spells = seen
            for pid in generators_of(node):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        return state(job) == "done"

    wait_until(has_ended, 60)


def test_a_node_that_lacks_the_plan_stops_no_job(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, UNLOGGED))
    job.wait_for_shots()
    wait_until(
        lambda: all(len(list(cluster.directory.glob(f"node{n}/jobs/*/{'?' * 64}"))) == 3 for n in (1, 2))
    )
    cluster.down()
    (folder,) = cluster.directory.glob("node0/jobs/*/")
    shutil.rmtree(folder)
    folder.touch()  # So that it can't save the files.
    with subprocess.Popen([PROGRAM, "up", "--dir", cluster.directory, "--units", "1"]):
        try:
            expect_to_count_on(job)
        finally:
            folder.unlink()


def test_a_lead_without_a_majority_stops_no_job(
    make_cluster: Callable[..., Cluster], restart: Restart, tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--units", 1)
    restart(cluster, 0, cut=(2, 3))
    restart(cluster, 1, cut=(3,))
    cluster.kill(4)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 1000}))
    wait_until(lambda: state(job) == "done", 90)


def test_streams_that_the_lead_cannot_see_start_and_stop(
    cluster: Cluster, restart: Restart, tmp_path: Path
) -> None:
    for node in 0, 1:
        restart(cluster, node, cut=(2,))
    restart(cluster, 2, cut=(0,))
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "count": 3, "rate": 1000, "max_errors": 20}))
    wait_until(lambda: state(job) == "done")


def test_a_hung_node_does_not_defeat_max_errors(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "count": 3, "rate": 1000, "max_errors": 100}))
    node = cluster.node(2)["pid"]
    wait_until(lambda: job.show()["started"])
    with paused(node):
        wait_until(lambda: state(job) == "done", 90)


def test_a_stream_meets_max_errors_without_a_lead(cluster: Cluster, tmp_path: Path) -> None:
    etcds = [pid for node in cluster.status()["nodes"] for pid in children(node["pid"]) if is_etcd(pid)]
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 500, "max_errors": 100}))
    job.wait_for_shots()

    def acknowledged() -> int:
        time.sleep(2)
        return int(cluster.status()["streams"][0]["acknowledged"])

    with paused(etcds[0]), paused(etcds[1]):  # So nobody leads, and the stream's replicas all serve.
        wait_until(lambda: not cluster.status()["streams"] or 0 < acknowledged() == acknowledged())
    assert job.finish()["points"][0]["errors"] >= 100


def test_a_deleted_streams_shots_outlast_a_power_loss(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, FOR_EVER))
    (before,) = job.wait_for_shots()
    files = [cluster.directory / f"node{node}/jobs" for node in range(3)]

    def saved() -> list[bytes]:
        return [file.read_bytes() for folder in files for file in folder.glob("*/progress")]

    for _ in range(3):
        wait_until(partial(lambda old: len(set(old) & set(new := saved())) == 0 and len(new) == 3, saved()))
    for node in cluster.status()["nodes"]:
        for pid in generators_of(node["pid"]):
            os.kill(pid, signal.SIGSTOP)
    cluster.run("stream", "delete", "--all", "--user", "default")
    wait_until(lambda: not cluster.status()["streams"])
    for node in range(3):
        cluster.kill(node)
    cluster.up()
    assert "streams were deleted" in cluster.run("job", "wait", job.id, check=False).stderr
    assert job.shots()[0] >= before


def test_a_clock_that_is_ahead_ends_no_job(cluster: Cluster, restart: Restart, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, UNLOGGED, seconds=1800))
    job.wait_for_shots()
    for node in 0, 1:
        restart(cluster, node, offset_s=3600)
    expect_to_count_on(job, 5)
    cluster.run("job", "cancel", job.id)
    assert job.show()["seconds"] < 1800


@pytest.mark.parametrize("offset_s", [86400, -86400])
def test_a_job_goes_on_after_a_power_loss_whatever_the_wall_clocks_say(
    cluster: Cluster, restart: Restart, tmp_path: Path, offset_s: int
) -> None:
    without_a_rate = {**SMALL, "basis": "X", "logged": True}
    job = Job(cluster, Sweep(tmp_path, UNLOGGED, without_a_rate, seconds=3600))
    job.wait_for_shots()
    cluster.down()
    for node in range(3):
        restart(cluster, node, offset_s=offset_s, is_down=True)
    for _ in range(4):
        before = job.wait_for_shots()
        wait_until(lambda: min(map(sub, job.shots(), before), default=0) > 0)  # noqa: B023
    assert state(job) == "running"


def test_clocks_that_go_back_stall_no_stream_for_an_earlier_outage(
    cluster: Cluster, restart: Restart, tmp_path: Path
) -> None:
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 100}, seconds=3600))
    job.wait_for_shots()

    def restart_all(offset_s: int) -> None:
        for node in range(3):
            cluster.kill(node)
        for node in range(3):
            restart(cluster, node, offset_s=offset_s, is_down=True)

    restart_all(1000)
    wait_until(lambda: sum(job.shots()) > 10_000)
    restart_all(-86400)
    expect_to_count_on(job, 4)


def test_a_generator_that_ends_again_waits_for_the_others_turn(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, {**FOR_EVER, "count": 3}))
    job.wait_for_shots()
    node = cluster.node(0)["pid"]
    wait_until(lambda: generators_of(node))
    for _ in range(2):
        (generator,) = generators_of(node)
        killed_at = time.monotonic()
        os.kill(generator, signal.SIGKILL)
        wait_until(lambda: generators_of(node) not in ([], [generator]))  # noqa: B023
    assert time.monotonic() - killed_at >= 2
    expect_to_count_on(job)


def test_shots_that_were_shown_outlast_their_stream(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, {**FOR_EVER, "count": 3}))
    job.wait_for_shots()
    generators = [pid for node in cluster.status()["nodes"] for pid in generators_of(node["pid"])]
    with paused(generators[0]):  # The lead's. The others take three seconds to step in.
        (before,) = job.shots()
        wait_until(lambda: sum(job.shots()) > before)
        with paused(generators[1]), paused(generators[2]):
            (shown,) = job.shots()
            cluster.run("stream", "delete", "--all", "--user", "default")
            wait_until(lambda: not cluster.status()["streams"])
    assert "streams were deleted" in cluster.run("job", "wait", job.id, check=False).stderr
    assert job.shots()[0] >= shown


def test_job_wait_outlasts_an_outage_at_its_start(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 1000}))
    cluster.down()
    words = [PROGRAM, "job", "wait", job.id, "--cluster", cluster.file]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as waiting:
        assert waiting.stderr is not None
        assert "Waiting for the cluster" in waiting.stderr.readline()
        cluster.up()
        waiting.communicate()
    assert waiting.returncode == 0


def test_job_wait_ends_for_a_user_who_is_revoked(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    job = Job(ada, Sweep(tmp_path / "job", FOR_EVER))
    cluster.run("user", "revoke", "ada")
    assert ada.run("job", "wait", job.id, check=False).returncode == 1


def test_a_job_keeps_the_counts_of_streams_that_go_with_its_lead(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, {**FOR_EVER, "count": 3}))
    (before,) = job.wait_for_shots()

    def streams_have_gone_on() -> bool:
        confirmed = [stream["confirmed"] for stream in cluster.status()["streams"]]
        return min(confirmed, default=0) > 10 * before + 5000

    wait_until(streams_have_gone_on)
    generators = [pid for node in cluster.status()["nodes"] for pid in generators_of(node["pid"])]
    for pid in generators:
        os.kill(pid, signal.SIGSTOP)
    cluster.run("stream", "delete", "--all", "--user", "default")
    for pid in generators:
        os.kill(pid, signal.SIGKILL)
    assert "streams were deleted" in cluster.run("job", "wait", job.id, check=False).stderr
    assert job.shots()[0] >= before


def test_cancel_waits_for_the_replicas_of_every_stream(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--replicas", 3, "--units", 1)
    job = Job(cluster, Sweep(tmp_path, FOR_EVER))
    (before,) = job.wait_for_shots()
    (stream,) = cluster.status()["streams"]
    for node in stream["replicas"][:2]:
        cluster.kill(node)
    words = [PROGRAM, "job", "cancel", job.id, "--cluster", cluster.file]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as cancel:
        assert cancel.stderr is not None
        # It also shows its progress every 10 s.
        said = next((line for line in cancel.stderr if "shots" not in line and "Starting" not in line), "")
        cluster.up()
        cancel.stderr.read()  # A closed pipe could kill it at its next line.
    assert "a majority of each of its streams' replicas" in said
    assert cancel.returncode == 0
    assert job.shots()[0] >= before


def test_leads_that_cannot_reach_a_streams_replicas_give_way(
    make_cluster: Callable[..., Cluster], restart: Restart, tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--replicas", 3, "--units", 1)
    job = Job(cluster, Sweep(tmp_path, {**FOR_EVER, "rate": 100, "count": 10}))
    (before,) = job.wait_for_shots()
    far = max((set(stream["replicas"]) - {0, 1} for stream in cluster.status()["streams"]), key=len)
    assert len(far) >= 2
    for node in 0, 1:
        restart(cluster, node, cut=tuple(far)[:2])
    for node in 2, 3, 4:  # So that the first two lead first.
        for pid in generators_of(cluster.node(node)["pid"]):
            os.kill(pid, signal.SIGKILL)
    cluster.run("job", "cancel", job.id)
    assert job.shots()[0] >= before


def test_a_generators_threads_do_not_grow_with_its_jobs(cluster: Cluster, tmp_path: Path) -> None:
    def threads() -> int:
        names = []
        for generator in generators_of(cluster.node(0)["pid"]):
            for file in Path(f"/proc/{generator}/task").glob("*/comm"):
                with suppress(OSError):
                    names.append(file.read_text())
        return names.count("clocked\n")

    slow = Sweep(tmp_path, {**FOR_EVER, "rate": 100, "count": 3})
    first = Job(cluster, slow)
    wait_until(threads)  # The first shots may be another generator's.
    expect_to_count_on(first, 1)
    with_one = threads()
    Job(cluster, slow).wait_for_shots()
    assert threads() == with_one > 0


def test_a_job_keeps_within_its_users_room(cluster: Cluster, tmp_path: Path) -> None:
    wide = {**FOR_EVER, "rate": 1, "rounds_per_shot": 0, "core": 30_000, "count": 20}
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    refused = cluster.run("submit", Sweep(tmp_path / "refused", wide).workload, check=False)
    needed = re.search(r"user default would need (\d+) unread_bytes", refused.stderr)
    assert needed
    cluster.run("user", "limit", "default", "--unread_mib", int(needed[1]) // 2**20 + 1)  # For one of them.
    first, second = (Job(cluster, Sweep(tmp_path / name, wide)) for name in ("first", "second"))
    Job(cluster, Sweep(tmp_path / "later", {**SMALL, "max_shots": 1})).finish()
    assert (state(first), state(second)) == ("running", "queued")
    cluster.run("job", "cancel", first.id)
    wait_until(lambda: second.show()["started"])


def test_job_wait_outlasts_a_node_that_does_not_know_its_user(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    job = Job(ada, Sweep(tmp_path / "job", FOR_EVER))
    job.wait_for_shots()
    words = [PROGRAM, "job", "wait", job.id, "--cluster", ada.file]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as waiting:
        expect_to_count_on(job)
        cluster.down()
        shutil.rmtree(cluster.directory / "node2")
        with subprocess.Popen([PROGRAM, "up", "--dir", cluster.directory, "--only", "2"]) as alone:
            with suppress(subprocess.TimeoutExpired):
                waiting.wait(10)  # It asks each node in turn.
            alone.terminate()
        cluster.up()
        cluster.run("job", "cancel", job.id)
        assert "was cancelled" in waiting.communicate()[1]
