"""Jobs' files are kept, mended and waited for, as streams' replicas are."""

import os
import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.test_status_page import fetch
from faults.machines import send
from harness import PROGRAM, Cluster, wait_until
from jobs import Job, generators_of
from sweeping import SMALL, Sweep

SHORT = {**SMALL, "max_shots": 100}


def start(cluster: Cluster, node: int) -> None:
    """Unlike `up`, it doesn't wait for the node to serve."""
    where = ["--cluster", cluster.file, "--id", node, "--dir", cluster.directory / f"node{node}"]
    subprocess.run(["setsid", "--fork", PROGRAM, "node", *map(str, where), "--units", "1"], check=True)


def answers(cluster: Cluster, node: int) -> bool:
    return cluster.node(node)["state"] not in ("stopped", "unreachable")


def pieces(cluster: Cluster, node: int) -> dict[str, bytes]:
    """Nothing for one that goes meanwhile."""
    try:
        files = cluster.directory.glob(f"node{node}/jobs/*/{'?' * 64}")
        return {f"{file.parent.name}/{file.name}": file.read_bytes() for file in files}
    except FileNotFoundError:
        return {}


def finished_job(cluster: Cluster, directory: Path) -> Job:
    """Every node has its plan, its labels and its result, and nothing else."""
    job = Job(cluster, Sweep(directory, SHORT))
    job.finish()

    def is_spread() -> bool:
        held = [pieces(cluster, node) for node in range(3)]
        return len(held[0]) == 3 and held[0] == held[1] == held[2]

    wait_until(is_spread)
    return job


def test_a_node_that_lacks_a_jobs_files_holds_back_the_others(cluster: Cluster, tmp_path: Path) -> None:
    finished_job(cluster, tmp_path / "job")
    cluster.kill(2)
    (folder,) = cluster.directory.glob("node2/jobs/*/")
    shutil.rmtree(folder)
    folder.touch()  # So that it can't save them.
    start(cluster, 2)
    wait_until(lambda: "can't save jobs' files" in cluster.node(2)["problem"], 30)
    assert cluster.node(2)["state"] == "catching_up"
    assert not cluster.node(0)["safe_to_stop"]
    assert "seamgrid_healthy 0\n" in fetch(f"http://127.0.0.1:{cluster.node(2)['page_port']}/metrics")
    folder.unlink()
    cluster.up()
    assert pieces(cluster, 2) == pieces(cluster, 0)


def test_no_node_is_safe_to_stop_until_one_that_missed_a_jobs_end_has_its_result(
    cluster: Cluster, tmp_path: Path
) -> None:
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 10**12}))
    job.wait_for_shots()
    wait_until(lambda: len(pieces(cluster, 2)) == 3)
    submitted = pieces(cluster, 2)
    cluster.kill(2)
    cluster.run("job", "cancel", job.id)
    wait_until(lambda: job.show()["state"] == "cancelled")
    wait_until(lambda: pieces(cluster, 0).keys() - submitted)
    start(cluster, 2)
    wait_until(lambda: cluster.node(0)["safe_to_stop"])
    cluster.down()
    assert pieces(cluster, 0).keys() - submitted <= pieces(cluster, 2).keys()


def test_a_damaged_piece_is_mended_unasked(cluster: Cluster, tmp_path: Path) -> None:
    finished_job(cluster, tmp_path / "job")
    good = pieces(cluster, 0)
    cluster.kill(0)
    for name, contents in good.items():
        (cluster.directory / "node0/jobs" / name).write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    cluster.up()
    wait_until(lambda: pieces(cluster, 0) == good, 60)


def test_a_disk_holds_a_jobs_model_once_and_both_its_names_are_mended(
    cluster: Cluster, tmp_path: Path
) -> None:
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "distance": 11, "rate": 200, "stop_s": 10**6}))
    job.wait_for_shots()
    for node in range(3):
        (model,) = (cluster.directory / f"node{node}/models").iterdir()
        (piece,) = cluster.directory.glob(f"node{node}/jobs/*/{model.name}")
        assert model.samefile(piece)
        assert sum(map(len, pieces(cluster, node).values())) < 1.5 * model.stat().st_size

    good = model.read_bytes()
    cluster.kill(2)
    model.write_bytes(good[:-1] + bytes([good[-1] ^ 1]))
    cluster.up()
    wait_until(lambda: good in pieces(cluster, 2).values() and model.read_bytes() == good, 60)
    cluster.run("job", "cancel", job.id)
    assert job.fetch()["wrong"] == 0


def test_a_run_whose_files_no_node_has_fails_and_the_nodes_serve(cluster: Cluster, tmp_path: Path) -> None:
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 100, "stop_s": 10**6}))
    job.wait_for_shots()
    cluster.down()
    for folder in cluster.directory.glob("node*/jobs/*/"):
        shutil.rmtree(folder)
    cluster.up()
    wait_until(lambda: "failed" in cluster.run("job", "list").stdout, 60)
    assert "no node has its files" in cluster.run("job", "wait", job.id, check=False).stderr
    wait_until(lambda: "all files of 1 jobs" in cluster.node(0)["problem"])
    assert cluster.node(0)["state"] == "serving"


def test_an_upload_outlasts_a_long_power_loss(cluster: Cluster) -> None:
    """A node that starts can't tell yet whether some record names it."""
    cluster.down()
    upload = cluster.directory / "node0/jobs" / ("a" * 16)
    upload.mkdir(parents=True)
    os.utime(upload, (0, 0))
    cluster.up()
    assert upload.exists()


def test_a_submitted_job_is_on_a_majority_of_the_cluster(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--replicas", 3, "--units", 1)
    # The record is refused, so no node fetches what it wasn't sent.
    cluster.run("user", "limit", "default", "--model_mib", 1)
    refused = cluster.run("submit", Sweep(tmp_path, {**SHORT, "distance": 25}).workload, check=False)
    assert "jobs would take" in refused.stderr
    copies = Counter(name for node in range(5) for name in pieces(cluster, node))
    assert set(copies.values()) == {3}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_one_users_jobs_take_no_disks_reserve(open_path: Path) -> None:
    """The disk has about 20 MiB beyond its reserve, and the job's models take more than a quarter of that."""
    Sweep(open_path, {**SHORT, "distance": [35, 37]})
    script = """
        mkdir disk && mount -t tmpfs -o size=2g none disk || exit
        trap '"$0" down --dir disk/cluster' EXIT
        "$0" up --dir disk/cluster --units 1 || exit
        mount -o remount,size=$(($(df -k --output=used disk | tail -1) / 1024 + 532))m disk
        "$0" submit workload.toml --cluster disk/cluster/cluster.toml
    """
    words = ["unshare", "--mount", "bash", "-c", script, str(PROGRAM)]
    submitted = subprocess.run(words, cwd=open_path, capture_output=True, text=True, check=False)
    assert "disk" in submitted.stderr.splitlines()[-1], submitted.stderr
    assert "Submitted" not in submitted.stdout


def test_recover_brings_back_the_job_of_a_node_that_was_away(cluster: Cluster, tmp_path: Path) -> None:
    cluster.down()
    shutil.copytree(cluster.directory / "node0", tmp_path / "copy")
    cluster.up()
    job = finished_job(cluster, tmp_path / "job")
    cluster.down()
    for node in 0, 1:
        shutil.rmtree(cluster.directory / f"node{node}")
    (tmp_path / "copy").rename(cluster.directory / "node0")
    for node in 0, 1:
        start(cluster, node)
    wait_until(lambda: all(answers(cluster, node) for node in (0, 1)))
    cluster.run("recover", "--yes")
    cluster.up()
    assert "seamgrid recover" in cluster.node(2)["problem"]
    cluster.run("recover", "--yes")
    assert job.shots() == [100]
    assert not cluster.node(2)["problem"]


@pytest.mark.parametrize("is_first_lost", [False, True])
def test_recover_keeps_the_fuller_of_a_runs_two_results(
    cluster: Cluster, tmp_path: Path, is_first_lost: bool
) -> None:
    def cancel() -> list[int]:
        cluster.run("job", "cancel", job.id)
        wait_until(lambda: job.show()["state"] == "cancelled")
        return job.shots()

    # Only the first history is freed of this limit. The second would need 10 minutes to count as much.
    cluster.run("user", "limit", "default", "--cores", 0.01)
    job = Job(cluster, Sweep(tmp_path / "job", {**SMALL, "max_shots": 10**12}))
    job.wait_for_shots()
    cluster.down()
    shutil.copytree(cluster.directory / "node0", tmp_path / "copy")
    cluster.up()
    cluster.run("user", "limit", "default", "--cores", 1)
    wait_until(lambda: job.shots() and job.fetch()["unlogged"]["cpu_seconds"] > 10)
    submitted = pieces(cluster, 2)
    first = cancel()
    # Node 2 has heard of the end once the models have made way for the result.
    wait_until(lambda: (held := pieces(cluster, 2)).keys() - submitted and submitted.keys() - held)
    cluster.down()
    if is_first_lost:
        for piece in pieces(cluster, 2).keys() - submitted:
            (cluster.directory / "node2/jobs" / piece).unlink()
    for node in 0, 1:
        shutil.rmtree(cluster.directory / f"node{node}")
    (tmp_path / "copy").rename(cluster.directory / "node0")
    for node in 0, 1:
        start(cluster, node)
    wait_until(lambda: all(answers(cluster, node) for node in (0, 1)))
    cluster.run("recover", "--yes")
    second = cancel()
    cluster.up()
    cluster.run("recover", "--yes")
    assert first > second
    assert job.shots() == (second if is_first_lost else first)


def test_status_says_when_a_generator_cannot_run(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    obstacle = cluster.directory / "node0/jobs/generator.setup"
    obstacle.mkdir(parents=True)
    shutil.chown(obstacle.parent, obstacle.parent.parent.stat().st_uid)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 10**12}))
    wait_until(lambda: "its generator can't start" in cluster.node(0)["problem"])
    obstacle.rmdir()
    job.wait_for_shots()
    wait_until(lambda: not cluster.node(0)["problem"])

    def kill_and_ask() -> bool:
        node = cluster.node(0)
        send(generators_of(node["pid"]), signal.SIGKILL)
        return "its generator keeps ending" in node["problem"]

    wait_until(kill_and_ask)
