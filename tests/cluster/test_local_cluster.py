"""`up`, `down` and `status`."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import PROGRAM, Cluster, children, is_running, kill, seamgrid, wait_until
from sweeping import SMALL, Sweep


def states(cluster: Cluster) -> list[str]:
    return [node["state"] for node in cluster.status()["nodes"]]


def test_status_names_real_processes_and_down_ends_them_all(cluster: Cluster) -> None:
    status = cluster.status()
    assert status["acknowledged"] == 0
    assert states(cluster) == ["serving"] * 3
    processes = []
    for node in status["nodes"]:
        assert Path(node["data_dir"]) == cluster.directory.resolve() / f"node{node['id']}"
        assert node["safe_to_stop"]
        own = children(node["pid"])
        assert set(node["unit_pids"]) < set(own)
        assert len(own) == 3, "two units and etcd"
        processes += [node["pid"], *own]

    cluster.down()
    wait_until(lambda: not any(map(is_running, processes)))
    stopped = cluster.run("status", check=False)
    assert stopped.returncode == 1
    assert stopped.stdout.count("stopped") == 3
    cluster.up()
    assert states(cluster) == ["serving"] * 3


def test_up_restarts_only_a_killed_node_even_with_its_disk_wiped(cluster: Cluster) -> None:
    before = cluster.status()["nodes"]
    orphans = children(before[1]["pid"])
    cluster.kill(1)
    wait_until(lambda: not any(map(is_running, orphans)))
    assert states(cluster)[1] == "stopped"
    assert not cluster.node(0)["safe_to_stop"]
    shutil.rmtree(cluster.node(1)["data_dir"])

    cluster.up()
    after = cluster.status()["nodes"]
    assert [old["pid"] == new["pid"] for old, new in zip(before, after, strict=True)] == [True, False, True]
    assert all(node["etcd_voter"] and node["safe_to_stop"] for node in after)


def test_a_node_waits_for_its_ports_and_can_do_without_its_page(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1)
    node = cluster.node(0)
    cluster.down()
    host, port = tomllib.loads(cluster.file.read_text())["nodes"][0]["address"].split(":")
    flags = ["--id", "0", "--dir", node["data_dir"], "--units", "1"]

    with contextlib.ExitStack() as held:
        # As another cluster might, while this one is stopped.
        held.enter_context(socket.create_server(("127.0.0.1", int(port))))
        held.enter_context(socket.create_server(("127.0.0.1", node["page_port"])))
        with socket.create_server((host, int(port))):
            assert (
                f"another process listens on {host}:{port}" in cluster.run("node", *flags, check=False).stderr
            )
            process = held.enter_context(
                subprocess.Popen([PROGRAM, "node", "--cluster", cluster.file, *flags])
            )
            held.callback(process.kill)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=1)
        wait_until(lambda: states(cluster) == ["serving"])


def test_status_up_and_down_cope_with_a_paused_node(cluster: Cluster) -> None:
    pid = cluster.node(2)["pid"]
    os.kill(pid, signal.SIGSTOP)
    assert (cluster.node(2)["state"], cluster.node(2)["pid"]) == ("unreachable", pid)
    cluster.up()
    cluster.down()
    assert not is_running(pid)


def test_down_leaves_a_cluster_alone_whose_directory_was_copied(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "copy").mkdir()
    shutil.copy(cluster.file, tmp_path / "copy")
    assert "stopped: 0" in seamgrid("down", "--dir", tmp_path / "copy").stdout
    assert states(cluster) == ["serving"] * 3


def test_status_says_what_fewer_replicas_promise(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(4, "--replicas", 3)
    assert "any 1 of its own 3" in cluster.run("status").stdout
    assert (
        "has 4 nodes, not 5" in seamgrid("up", "--nodes", 5, "--dir", cluster.directory, check=False).stderr
    )


def test_status_counts_deleted_streams_that_few_nodes_held(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--replicas", 3)
    report = Sweep(tmp_path / "sweep", {**SMALL, "count": 20, "max_shots": 200, "rate": 1000}).run(cluster)
    wait_until(lambda: cluster.status()["acknowledged"] == report["acknowledged"], timeout_s=30)


def test_up_says_how_to_get_etcd(tmp_path: Path) -> None:
    result = seamgrid("up", "--dir", tmp_path, check=False, env={"PATH": str(tmp_path)})
    assert result.returncode == 1
    assert "apt-get install etcd-server" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can leave root")
def test_nodes_leave_root_even_inside_a_private_directory(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    tmp_path.chmod(0o700)
    cluster = make_cluster(1, "--tls")
    pid = cluster.node(0)["pid"]
    assert {Path(f"/proc/{process}").stat().st_uid for process in [pid, *children(pid)]} == {65534}

    thesis = tmp_path / "thesis.tex"
    thesis.touch()
    mistyped = cluster.run("node", "--id", 0, "--dir", tmp_path, check=False)
    assert "empty directory of its own" in mistyped.stderr
    assert thesis.stat().st_uid == 0


def test_a_majority_with_a_node_that_last_rejoined_resumes_after_all_are_killed(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(3)
    cluster.kill(2)
    cluster.up()
    wait_until(lambda: all(node["safe_to_stop"] for node in cluster.status()["nodes"]))
    nodes = cluster.status()["nodes"]
    for node in nodes:
        kill(node["pid"])

    with contextlib.ExitStack() as running:
        for node in nodes[1:]:
            flags = ["--cluster", cluster.file, "--id", node["id"], "--dir", node["data_dir"], "--units", 1]
            process = running.enter_context(subprocess.Popen([PROGRAM, "node", *map(str, flags)]))
            running.callback(process.kill)
        wait_until(lambda: states(cluster) == ["stopped", "serving", "serving"])
