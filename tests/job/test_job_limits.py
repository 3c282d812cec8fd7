"""A user's limits hold for their jobs and their other streams together."""

import os
import re
import signal
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import seamgrid as sg
from client.test_room import catalog_paused, noisy_model
from harness import Cluster, paused, seamgrid, wait_until
from jobs import Job, generators_of, leads
from sweeping import SMALL, Sweep


def test_a_job_waits_for_the_room_that_a_sweep_holds(cluster: Cluster, tmp_path: Path) -> None:
    wide = {**SMALL, "rate": 1, "rounds_per_shot": 0, "core": 30_000, "count": 20, "stop_s": 10**6}
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    refused = cluster.run("submit", Sweep(tmp_path / "refused", wide).workload, check=False)
    needed = re.search(r"user default would need (\d+) unread_bytes", refused.stderr)
    assert needed
    cluster.run("user", "limit", "default", "--unread_mib", int(needed[1]) // 2**20 + 1)  # For one of them.
    with Sweep(tmp_path / "sweep", wide).start(cluster) as sweep:
        try:
            wait_until(
                lambda: sum(stream["acknowledged"] > 0 for stream in cluster.status()["streams"]) == 20
            )
            job = Job(cluster, Sweep(tmp_path / "job", wide))
            Job(cluster, Sweep(tmp_path / "later", {**SMALL, "max_shots": 1})).finish()
            assert not job.show()["started"]
            assert len(cluster.status()["streams"]) == 20
        finally:
            os.killpg(sweep.pid, signal.SIGINT)
    wait_until(lambda: job.show()["started"])


def test_a_job_leaves_the_room_to_a_stream_that_was_opened_just_before(
    cluster: Cluster, tmp_path: Path
) -> None:
    wide = {**SMALL, "rate": 1, "rounds_per_shot": 0, "core": 30_000, "count": 20, "stop_s": 10**6}
    cluster.run("user", "limit", "default", "--unread_mib", 6, "--streams", 20)  # The job takes 5.9 MiB.
    client = sg.Cluster(cluster.file)
    client.open_producer("in the job's way", noisy_model(core=10)).close()
    job = Job(cluster, Sweep(tmp_path / "job", wide))
    nodes = [cluster.node(node)["pid"] for node in (1, 2)]
    wait_until(lambda: all(map(generators_of, nodes)))
    wait_until(lambda: [leads(cluster, node) for node in range(3)] == [True, False, False])
    with ExitStack() as stack:
        for node in nodes:  # What they tell the lead of their streams grows stale.
            stack.enter_context(paused(generators_of(node)[0]))
        producer = client.open_producer("large", noisy_model(core=18_000))
        cluster.run("user", "limit", "default", "--streams", 100)
        time.sleep(1.5)
    later = Job(cluster, Sweep(tmp_path / "later", {**SMALL, "max_shots": 1}))
    later.finish()  # Its stream may outlast it by a moment.
    others = [stream["name"] for stream in cluster.status()["streams"] if later.id not in stream["name"]]
    assert sorted(others) == ["in the job's way", "large"]
    wait_until(lambda: job.show()["state"] == "queued")  # So that it holds no cores.
    producer.close()
    wait_until(lambda: job.show()["started"])


def test_jobs_submitted_through_several_nodes_at_once_keep_to_the_limit(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.run("user", "limit", "default", "--model_mib", 1)  # The job takes over half.
    sweep = Sweep(tmp_path / "job", {**SMALL, "distance": 11, "rate": 1, "stop_s": 10**6})
    settings = tomllib.loads(cluster.file.read_text())

    def submit_through(node: int) -> str:
        file = tmp_path / f"{node}.toml"
        address = settings["nodes"][node]["address"]
        file.write_text(
            f'version = 1\nname = "{settings["name"]}"\nnodes = [{{ id = {node}, address = "{address}" }}]\n'
        )
        done = seamgrid("submit", sweep.workload, "--cluster", file, check=False)
        return done.stderr if done.returncode else "accepted"

    with ThreadPoolExecutor(3) as pool, catalog_paused(cluster):
        submissions = pool.map(submit_through, range(3))
    answers = list(submissions)
    assert answers.count("accepted") == 1, answers
    assert sum("jobs would take" in answer for answer in answers) == 2, answers


def test_a_limit_on_cores_holds_for_unlogged_points(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--cores", 0.1)
    began = time.monotonic()
    job = Job(cluster, Sweep(tmp_path / "job", {**SMALL, "max_shots": 10**15}))
    wait_until(lambda: job.shots() and job.fetch()["unlogged"]["cpu_seconds"] > 1.5)
    used = job.fetch()["unlogged"]["cpu_seconds"]
    assert used - 1 < 0.1 * (time.monotonic() - began), "more than one lease past the limit"
