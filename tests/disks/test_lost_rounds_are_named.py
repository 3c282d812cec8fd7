"""Rounds that a restore or a recovery can't keep are named, and `recover` says what it waits for."""

import os
import re
import shutil
import subprocess

import pytest

from disks.test_catalog_disks import (
    MakeCluster,
    check,
    disk,
    put_back,
    roll_back,
    saved_catalog_names,
    start,
    write,
)
from disks.test_restored_streams import append, rounds_saved
from harness import PROGRAM, Cluster, wait_until


def test_a_lone_node_notices_that_its_journal_went_back(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1, "--units", 1)
    journal, note = disk(cluster, 0) / "journal", disk(cluster, 0) / "control/journal_stamp"
    write(cluster, "early", 1)
    wait_until(note.exists)
    cluster.down()
    copy, noted = shutil.copytree(journal, cluster.directory / "copy"), note.read_bytes()
    cluster.up("--units", 1)
    write(cluster, "late", 2)
    wait_until(lambda: note.read_bytes() != noted)
    cluster.down()
    shutil.rmtree(journal)
    copy.rename(journal)
    start(cluster, 0)
    wait_until(lambda: "2 of its streams have too few whole copies" in cluster.node(0)["problem"])
    assert "  late of " in cluster.run("recover", "--yes").stdout
    check(cluster, "early", 1)


def test_a_stream_whose_id_another_history_gave_out_is_kept(cluster: Cluster) -> None:
    cluster.down()
    copies = [shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in (0, 1)]
    cluster.up()
    cluster.kill(1)  # So that node 2 must save the rounds.
    write(cluster, "precious", 1)
    cluster.down()
    for node, copy in enumerate(copies):
        roll_back(cluster, node, copy)
    start(cluster, 0, 1)  # Nobody knows that these are old.
    wait_until(lambda: cluster.node(0)["state"] == cluster.node(1)["state"] == "serving")
    write(cluster, "other", 2)
    wait_until(lambda: saved_catalog_names(cluster, 0, "other"))
    cluster.down()
    shutil.rmtree(disk(cluster, 1) / "control")
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    start(cluster, 2)
    wait_until(lambda: saved_catalog_names(cluster, 2, "other"))
    wait_until(lambda: cluster.run("recover", "--yes") and "precious" in cluster.run("stream", "list").stdout)
    check(cluster, "precious", 1)
    assert "precious" not in cluster.node(2)["problem"]
    check(cluster, "other", 2)


def test_the_rounds_of_a_missed_move_are_named(make_cluster: MakeCluster) -> None:
    """The stream moves to a node after the backup. After `recover` it moves again, and outgrows that copy."""
    cluster = make_cluster(5, "--replicas", 3, "--units", 1)

    def replicas() -> list[int]:
        return cluster.status()["streams"][0]["replicas"]

    append(cluster, "precious", 10)
    first = replicas()
    wait_until(
        lambda: all(
            rounds_saved(cluster, n) >= 10 and saved_catalog_names(cluster, n, "precious") for n in first
        )
    )
    cluster.down()
    copies = {n: shutil.copytree(disk(cluster, n), cluster.directory / f"copy{n}") for n in first[:2]}
    cluster.up("--units", 1)
    cluster.run("machine", "drain", first[0])
    (away,) = set(replicas()) - set(first)
    cluster.kill(first[1])  # So that the newcomer must save the rounds.
    append(cluster, "precious", 10, flipped=True)
    cluster.down()
    present = [node for node in range(5) if node != away]
    for node in present:
        put_back(cluster, node, copies.get(node))
    start(cluster, *present)
    cluster.run("recover", "--yes")
    cluster.run("machine", "drain", first[1])
    assert away not in replicas()
    assert append(cluster, "precious", 30) == 10
    start(cluster, away)
    wait_until(lambda: "set aside rounds of precious of " in cluster.node(away)["problem"])
    assert "  precious of " in cluster.run("recover", "--yes").stdout
    wait_until(lambda: list(disk(cluster, away).glob("journal/aside-*/*.segment")))


def test_recover_names_the_node_that_a_stream_waits_for(cluster: Cluster) -> None:
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    cluster.down()
    shutil.rmtree(disk(cluster, 1))
    start(cluster, 0, 1)
    words = ["recover", "--yes", "--timeout_s", 5]
    line = re.compile(r"node 2 is unreachable .*, and stream of \S+ waits for its answer")
    wait_until(lambda: line.search(cluster.run(*words, check=False).stderr))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_recover_takes_the_only_copy_from_a_disk_that_was_full_at_the_start(cluster: Cluster) -> None:
    cluster.kill(1)  # So that node 0 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    cluster.down()
    for node in (1, 2):
        put_back(cluster, node, None)
    script = """
        mv node0 copy && mkdir node0 && mount -t tmpfs -o size=256m none node0 && cp -a copy/. node0 || exit
        dd if=/dev/zero of=node0/filler bs=1M 2>/dev/null
        exec "$0" node --cluster cluster.toml --id 0 --dir node0 --units 1
    """
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, PROGRAM], cwd=cluster.directory) as full:
        try:
            start(cluster, 1, 2)
            wait_until(lambda: "disk is full" in cluster.node(0)["problem"])
            assert "The cluster serves" in cluster.run("recover", "--yes", "--timeout_s", 120).stdout
            check(cluster, "stream", 1)
        finally:
            full.terminate()
