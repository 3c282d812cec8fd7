"""Restored or wiped nodes go on by themselves, and then meet a node with the other history."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

import seamgrid as sg
from disks.test_catalog_disks import (
    CIRCUIT,
    MakeCluster,
    all_serve,
    check,
    disk,
    put_back,
    roll_back,
    saved_catalog_names,
    start,
    write,
)
from harness import PROGRAM, Cluster, bring_in, kill, wait_until


@contextmanager
def run_node(cluster: Cluster, node: int) -> Iterator[subprocess.Popen[bytes]]:
    words = [
        PROGRAM,
        "node",
        "--cluster",
        cluster.file,
        "--id",
        node,
        "--dir",
        disk(cluster, node),
        "--units",
        1,
    ]
    with subprocess.Popen([str(word) for word in words]) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                kill(process.pid)


def back_up_two(cluster: Cluster) -> list[Path]:
    cluster.run("user", "limit", "in-the-backup", "--new", "--streams", 1)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "in-the-backup") for node in (0, 1)))
    cluster.down()
    copies = [shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in (0, 1)]
    cluster.up()
    return copies


def restore(cluster: Cluster, copies: list[Path]) -> None:
    cluster.down()
    for node, copy in enumerate(copies):
        roll_back(cluster, node, copy)
    start(cluster, 0, 1)


def recover_with_the_third(cluster: Cluster) -> str:
    start(cluster, 2)
    wait_until(lambda: "seamgrid recover" in cluster.node(2)["problem"])
    return cluster.run("recover", "--yes").stdout


def test_recover_keeps_a_deleted_stream_that_a_restore_brought_back(cluster: Cluster) -> None:
    with sg.Cluster(cluster.file) as client:
        client.open_producer("precious", CIRCUIT)
    copies = back_up_two(cluster)
    wait_until(lambda: saved_catalog_names(cluster, 2, "precious"))
    cluster.run("stream", "delete", "precious")
    wait_until(lambda: not saved_catalog_names(cluster, 2, "precious"))
    restore(cluster, copies)
    write(cluster, "precious", 1)  # It changes nothing in the catalog.
    recover_with_the_third(cluster)
    check(cluster, "precious", 1)


@pytest.mark.parametrize("misses_a_recovery", [False, True])
def test_recover_keeps_the_streams_to_which_two_histories_gave_one_id(
    cluster: Cluster, misses_a_recovery: bool
) -> None:
    def write_some(seeds: range) -> set[int]:
        for seed in seeds:
            write(cluster, f"stream{seed}", seed)
        return {stream["id"] for stream in cluster.status()["streams"]}

    copies = back_up_two(cluster)
    first_ids = write_some(range(12))
    wait_until(lambda: cluster.node(2)["state"] == "serving")
    restore(cluster, copies)
    wait_until(lambda: all(cluster.node(node)["state"] == "serving" for node in (0, 1)))
    assert first_ids & write_some(range(12, 24))
    if misses_a_recovery:
        cluster.down()
        put_back(cluster, 1, None)
        start(cluster, 0, 1)
        assert "wait for node 2" in cluster.run("recover", "--yes", "--timeout_s", 60, check=False).stderr
    recover_with_the_third(cluster)
    cluster.down()
    cluster.up()
    for seed in range(24):
        check(cluster, f"stream{seed}", seed)
    cluster.run("stream", "delete", "stream11")
    assert "needs no recovery" in cluster.run("recover").stdout
    assert not list(cluster.directory.glob("node*/journal/aside-*"))


def test_a_user_who_was_added_after_the_backup_comes_back(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(3, "--tls")
    copies = back_up_two(cluster)
    cluster.run("user", "add", "ada", "--out", tmp_path / "ada")
    ada = Cluster(tmp_path / "ada")
    cluster.kill(0)  # So that node 2 must save the rounds.
    write(ada, "her-stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "her-stream"))
    restore(cluster, copies)
    cluster.run("user", "limit", "bob", "--new", "--streams", 1)
    recover_with_the_third(cluster)
    check(ada, "her-stream", 1)


def test_a_machine_that_their_file_lacks_tells_old_disks_their_age(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(3, "--tls")
    copies = back_up_two(cluster)
    old_file = cluster.file.read_text()
    cluster.kill(2)
    bring_in(cluster, 3, "replace", 2)
    present_file = cluster.file.read_text()
    cluster.kill(0)  # So that node 3 must save the rounds.
    write(cluster, "stream", 1)
    cluster.down()
    cluster.file.write_text(old_file)
    restore(cluster, copies)
    wait_until(lambda: cluster.node(0)["state"] == "serving")
    cluster.file.write_text(present_file)
    with run_node(cluster, 3):
        wait_until(lambda: "node 1 has old or damaged data" in cluster.node(0)["problem"])
        cluster.run("recover", "--yes")
        check(cluster, "stream", 1)


@pytest.mark.parametrize("others_run", [True, False])
def test_a_wiped_node_with_its_first_file_keeps_up_no_second_cluster(
    make_cluster: MakeCluster, others_run: bool
) -> None:
    cluster = make_cluster(1, "--tls")
    first = Cluster(cluster.directory)
    first.file = Path(shutil.copy(cluster.file, cluster.directory / "first.toml"))
    for node in (1, 2):
        bring_in(cluster, node, "add")
    write(cluster, "stream", 1)
    for node in (0,) if others_run else (0, 1, 2):
        cluster.kill(node)
    put_back(cluster, 0, None)
    with ExitStack() as running:
        wiped = running.enter_context(run_node(first, 0))
        if not others_run:
            wait_until(lambda: "`seamgrid init`" in (first.node(0)["problem"] or ""))
            first.run("init")  # By mistake.
        wait_until(lambda: first.node(0)["state"] == "serving")
        if others_run:
            check(first, "stream", 1)
        else:
            assert "knows only 1 of the cluster's 3 nodes" in cluster.node(0)["problem"]
            with pytest.raises(sg.Error, match="knows only 1 of the cluster's 3 nodes"):
                sg.Cluster(cluster.file).open_producer("stream", CIRCUIT)
            for node in (1, 2):
                running.enter_context(run_node(cluster, node))
            assert wiped.wait(120) == 1
        check(cluster, "stream", 1)


def test_recover_succeeds_once_it_has_freed_a_moved_directorys_stream(cluster: Cluster) -> None:
    cluster.kill(2)
    write(cluster, "stream", 1)
    cluster.kill(0)
    put_back(cluster, 0, shutil.copytree(disk(cluster, 0), cluster.directory / "moved"))
    start(cluster, 0)
    wait_until(lambda: "first start node 2" in cluster.node(0)["problem"])
    assert "The cluster serves" in cluster.run("recover", "--yes").stdout
    check(cluster, "stream", 1)


def test_recover_frees_a_moved_directorys_stream_beside_a_sound_catalog(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(5, "--replicas", 3)
    write(cluster, "stream", 1)
    wait_until(lambda: all_serve(cluster))
    moved, _, dead = cluster.status()["streams"][0]["replicas"]
    cluster.kill(dead)
    cluster.kill(moved)
    put_back(cluster, moved, shutil.copytree(disk(cluster, moved), cluster.directory / "moved"))
    start(cluster, moved)
    wait_until(lambda: "too few whole copies" in cluster.node(moved)["problem"])
    said = cluster.run("recover", "--yes").stdout
    assert "The cluster serves" in said
    assert "rebuilt" not in said
    check(cluster, "stream", 1)
