"""An outage neither takes a job's time nor carries it far past `max_errors`."""

import os
import subprocess
import time
import tomllib
from pathlib import Path

from disks.test_catalog_disks import MakeCluster, start
from harness import PROGRAM, ROOT, Cluster, kill, wait_until
from job.test_job_faults import Restart, restart, state
from jobs import Job, counts
from sweeping import SMALL, Sweep

__all__ = ["restart"]


def test_a_backlog_does_not_defeat_max_errors(cluster: Cluster, restart: Restart, tmp_path: Path) -> None:
    """The wall clocks make the power loss a day long. The streams reach the limit in its first hour."""
    entry = {**SMALL, "count": 6, "rate": 10, "max_errors": 500}
    job = Job(cluster, Sweep(tmp_path, entry, seed=1))
    job.wait_for_shots()
    cluster.down()
    for node in range(3):
        restart(cluster, node, offset_s=86400, is_down=True)
    wait_until(lambda: cluster.run("job", "wait", job.id, check=False).returncode == 0)
    assert 500 <= job.fetch()["points"][0]["errors"] < 550


def test_a_generator_that_no_lead_reaches_hears_of_max_errors(
    cluster: Cluster, restart: Restart, tmp_path: Path, open_path: Path
) -> None:
    """Node 2 takes its stream back after 30 s. It reaches no etcd, so it doesn't lead either."""
    ports = [int(node["address"].split(":")[-1]) for node in cluster.status()["nodes"]]
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "count": 3, "rate": 500, "max_errors": 1000}))
    job.wait_for_shots()
    for node in 0, 1:
        restart(cluster, node, cut=(2,))
    cluster.kill(2)
    etcds = ",".join(str(port + offset) for port in ports for offset in (2, 3))
    odd = {"CLOCK_OFFSET_S": "0", "CUT_PORTS": f",{etcds},", "LD_PRELOAD": str(open_path / "odd_machine.so")}
    where = ["--cluster", str(cluster.file), "--id", "2", "--dir", str(cluster.directory / "node2")]
    subprocess.run(
        ["setsid", "--fork", PROGRAM, "node", *where, "--units", "1"], check=True, env=os.environ | odd
    )
    wait_until(lambda: state(job) == "done", 300)
    assert job.fetch()["points"][0]["errors"] >= 1000


def test_a_leads_crash_takes_no_seconds_from_a_job(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, SMALL, seconds=2))
    wait_until(lambda: job.show()["started"])
    cluster.kill(0)
    assert job.finish()["points"][0]["shots"] > 0


def test_a_logged_point_gets_its_seconds_through_an_outage(cluster: Cluster, tmp_path: Path) -> None:
    """Node 0's generator outlives the outage. A slow machine only makes each point's end be seen later."""
    seconds, slack = 25, 8
    entry = {**SMALL, "p_bulk": [0.001, 0.002, 0.003], "logged": True}
    submitted = time.time()
    job = Job(cluster, Sweep(tmp_path, entry, seconds=seconds))
    job.wait_for_shots()
    for node in 1, 2:
        cluster.kill(node)
    left = seconds - (time.time() - submitted)
    time.sleep(seconds)
    back = time.time()
    start(cluster, 1, 2)
    first_seen: dict[tuple[int, int], float] = {}

    def is_done() -> bool:
        for count in enumerate(job.shots()):
            first_seen.setdefault(count, time.time())
        return '"done"' in cluster.run("job", "list", "--json", check=False).stdout

    wait_until(is_done)
    for count in enumerate(job.wait_for_shots()):
        assert first_seen.get(count, time.time()) - back > left - slack, count


def test_a_night_keeps_its_counts_through_the_loss_of_two_and_then_of_all(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    night = tomllib.loads((ROOT / "bench/workloads/night.toml").read_text())["streams"]
    streams = [stream for stream in night if stream["distance"] == 15][::6]
    cluster = make_cluster(5, "--units", 1)

    def submit(name: str) -> Job:
        return Job(cluster, Sweep(tmp_path / name, *streams, seconds=15, seed=1), "--scale", 0.02)

    expected = counts(submit("undisturbed").finish())
    job = submit("disturbed")
    wait_until(lambda: sum(job.shots()))
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    for pid in pids[:2]:
        kill(pid)
    wait_until(lambda: 2 * sum(job.shots()) > sum(shots for shots, _ in expected.values()))
    for pid in pids[2:]:
        kill(pid)
    start(cluster, 2, 3, 4)
    wait_until(lambda: state(job) == "done", 300)
    assert counts(job.fetch()) == expected
