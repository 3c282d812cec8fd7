"""`recover` merges histories that had different machines."""

import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from cluster.test_shutting_out import answers
from disks.test_catalog_disks import (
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
from harness import PROGRAM, Cluster, bring_in, free_address, kill, seamgrid, wait_until


@pytest.mark.parametrize("is_awaited", [False, True])
def test_recover_keeps_another_historys_stream_of_a_replaced_machine(
    cluster: Cluster, is_awaited: bool
) -> None:
    cluster.down()
    copies = [shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in range(3)]
    start(cluster, 0, 2)  # So that node 2 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "stream"))
    cluster.down()
    other_history = shutil.copytree(disk(cluster, 2), cluster.directory / "other")
    for node, copy in enumerate(copies):
        put_back(cluster, node, copy)
    cluster.up()
    replaced = cluster.node(0)["pid"]
    bring_in(cluster, 3, "replace", 0)
    kill(replaced)
    cluster.run("user", "limit", "last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 1, "last"))
    cluster.down()
    put_back(cluster, 2, other_history)
    put_back(cluster, 3, None)
    start(cluster, 1, 2, 3)

    if is_awaited:
        file = cluster.file.read_text()
        cluster.file.write_text(f'{file}\n[[nodes]]\nid = 0\naddress = "{free_address()}"\n')
        assert "wait for node 0" in cluster.run("recover", "--yes", check=False).stderr
        cluster.file.write_text(file)
    assert "  stream of default" in cluster.run("recover", "--yes", "--timeout_s", 120).stdout
    wait_until(lambda: all_serve(cluster))
    (stream,) = cluster.status()["streams"]
    assert sorted(stream["replicas"]) == [1, 2, 3]
    check(cluster, "stream", 1)


def test_a_late_disks_revocation_holds_while_a_new_member_is_down(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    cluster.down()
    backup = shutil.copytree(disk(cluster, 0), cluster.directory / "backup")
    cluster.up()
    bring_in(cluster, 3, "add")
    removed = Path(shutil.copy(cluster.directory / "credentials/node3.pem", tmp_path))
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    cluster.run("user", "limit", "last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "last"))
    cluster.down()
    put_back(cluster, 0, backup)
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    for node in (4, 5):
        bring_in(cluster, node, "add")
    wait_until(lambda: all(cluster.node(node)["etcd_voter"] for node in (0, 1, 4, 5)))
    cluster.kill(4)
    address = cluster.node(0)["address"]
    assert answers(address, 1, removed), "no disk that runs knows better"
    start(cluster, 2)
    wait_until(lambda: not answers(address, 1, removed))
    cluster.up()
    wait_until(lambda: all_serve(cluster))


def test_a_late_disks_revocation_holds_though_its_id_is_used_again(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    cluster.down()
    backup = shutil.copytree(disk(cluster, 0), cluster.directory / "backup")
    cluster.up()
    bring_in(cluster, 3, "add")
    certificate = cluster.directory / "credentials/node3.pem"
    removed = Path(shutil.copy(certificate, tmp_path))
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    certificate.unlink()
    cluster.run("user", "limit", "last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "last"))
    cluster.down()
    put_back(cluster, 0, backup)
    for node in (1, 3):
        put_back(cluster, node, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    for node in (3, 4):
        bring_in(cluster, node, "add")
    wait_until(lambda: all(cluster.node(node)["etcd_voter"] for node in (0, 1, 3, 4)))
    cluster.kill(3)
    start(cluster, 2)
    wait_until(lambda: cluster.node(2)["state"] == "serving")
    address = cluster.node(0)["address"]
    assert answers(address, 1, removed), "node 3 may be using it"
    cluster.up()
    wait_until(lambda: not answers(address, 1, removed))
    wait_until(lambda: all_serve(cluster))


def test_a_returning_node_with_the_only_copy_of_a_stream_is_not_removed(cluster: Cluster) -> None:
    cluster.down()
    backup = shutil.copytree(disk(cluster, 0), cluster.directory / "backup")
    start(cluster, 0, 2)  # So that node 2 must save the rounds.
    write(cluster, "stream", 1)
    cluster.down()
    put_back(cluster, 0, backup)
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    start(cluster, 2)
    wait_until(lambda: all_serve(cluster))
    bring_in(cluster, 3, "add")
    wait_until(lambda: all_serve(cluster))
    address = cluster.node(3)["address"]
    for words in (("remove", 2), ("replace", 2, "--id", 3, "--address", address)):
        refused = cluster.run("machine", *words, check=False)
        assert refused.returncode != 0
        assert "node 2 stays" in refused.stderr
    wait_until(lambda: "that the catalog lacks" in cluster.node(2)["problem"])
    cluster.run("recover", "--yes")
    former = cluster.node(2)["pid"]
    cluster.run("machine", "remove", 2)
    kill(former)
    check(cluster, "stream", 1)


def test_recover_admits_no_removed_machine_that_an_old_cluster_file_names(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(4, "--tls")
    old_file = cluster.file.read_text()
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    cluster.run("user", "limit", "last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "last"))
    cluster.down()
    cluster.file.write_text(old_file)
    for node in (1, 2, 3):
        put_back(cluster, node, None)
    start(cluster, 3, 0, 1, 2)
    assert "node 3 was removed" in cluster.run("recover", "--yes", check=False).stderr


def test_an_old_cluster_file_puts_no_removed_machine_in_a_members_place(cluster: Cluster) -> None:
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    removed = cluster.node(2)["pid"]
    try:
        bring_in(cluster, 3, "replace", 2)
        wait_until(lambda: all_serve(cluster))
        for node in (0, 3):
            cluster.kill(node)
        put_back(cluster, 0, None)
        start(cluster, 0)
        said = seamgrid("recover", "--cluster", old_file).stdout
    finally:
        kill(removed)
    assert "takes the place" not in said
    assert "No answer from node 3" in said


def test_an_old_cluster_file_puts_no_wiped_machine_in_a_members_place(cluster: Cluster) -> None:
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    removed = cluster.node(2)["pid"]
    bring_in(cluster, 3, "replace", 2)
    kill(removed)
    cluster.down()
    for node in (0, 2):
        put_back(cluster, node, None)
    start(cluster, 0, 1)
    words = [PROGRAM, "node", "--cluster", old_file, "--id", 2, "--dir", disk(cluster, 2), "--units", 1]
    with subprocess.Popen([str(word) for word in words]) as wiped:
        try:
            refused = seamgrid("recover", "--cluster", old_file, check=False)  # It waits 20 s for node 3.
        finally:
            wiped.kill()
    assert "takes the place" not in refused.stdout
    assert "this cluster file lacks node 3" in refused.stderr


def test_a_late_node_brings_a_users_limit_back(cluster: Cluster) -> None:
    cluster.run("user", "limit", "ada", "--streams", 100, "--weight", 2)
    cluster.down()
    backup = shutil.copytree(disk(cluster, 0), cluster.directory / "backup")
    cluster.up()
    cluster.run("user", "limit", "ada", "--streams", 7, "--weight", 3)
    cluster.down()
    put_back(cluster, 0, backup)
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    cluster.run("user", "limit", "ada", "--weight", 4)
    start(cluster, 2)
    wait_until(lambda: all_serve(cluster))
    (ada,) = (
        user for user in json.loads(cluster.run("user", "list", "--json").stdout) if user["name"] == "ada"
    )
    assert (ada["max_streams"], ada["weight"]) == (7, 4)


def test_recover_follows_a_reused_id_that_has_the_newest_disk(cluster: Cluster) -> None:
    cluster.down()
    backups = [shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in (0, 1)]
    cluster.up()
    for old, new in ((2, 3), (3, 2)):
        replaced = cluster.node(old)["pid"]
        bring_in(cluster, new, "replace", old)
        kill(replaced)
        put_back(cluster, old, None)
    wait_until(lambda: all_serve(cluster))
    cluster.kill(1)  # So that node 2 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "stream"))
    cluster.down()
    for node, backup in enumerate(backups):
        put_back(cluster, node, backup)
    start(cluster, 2, 0, 1)
    cluster.run("recover", "--yes", "--timeout_s", 120)
    check(cluster, "stream", 1)


def test_recover_waits_though_no_node_answers_yet(cluster: Cluster) -> None:
    cluster.down()
    began = time.monotonic()
    assert "no node gave its status" in cluster.run("recover", check=False).stderr
    assert time.monotonic() - began >= 20


@pytest.mark.parametrize("has_successor", [False, True])
def test_recover_says_how_to_do_without_a_machine_that_was_removed_since(
    make_cluster: MakeCluster, has_successor: bool
) -> None:
    cluster = make_cluster(4)
    cluster.kill(1)  # So that node 0 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    cluster.down()
    backup = shutil.copytree(disk(cluster, 0), cluster.directory / "backup")
    cluster.up()
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    cluster.down()
    put_back(cluster, 0, backup)
    for node in (1, 2):
        put_back(cluster, node, None)
    start(cluster, 0, 1, 2)
    with subprocess.Popen([PROGRAM, "recover", "--yes", "--cluster", cluster.file]) as waiting:
        try:
            wait_until(lambda: all(cluster.node(node)["etcd_voter"] for node in (0, 1, 2)))
        finally:
            waiting.kill()
    again = cluster.run("recover", "--yes", check=False)
    assert "streams wait for node 3" in again.stderr
    assert "run this again with --gone 3" in again.stdout
    assert "node 2 answers" in cluster.run("recover", "--yes", "--gone", 2, check=False).stderr

    if has_successor:
        cluster.file.write_text(
            f'{cluster.file.read_text()}\n[[nodes]]\nid = 4\naddress = "{free_address()}"\n'
        )
        words = [PROGRAM, "up", "--dir", cluster.directory, "--units", "1", "--only", "4"]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL) as up:
            try:
                wait_until(lambda: "Node 4 takes the place" in cluster.run("recover", check=False).stdout)
            finally:
                up.kill()
    cluster.run("recover", "--yes", "--gone", 3)
    assert [node["id"] for node in cluster.status()["nodes"]] == [0, 1, 2, 4][: 3 + has_successor]
    check(cluster, "stream", 1)


@pytest.mark.parametrize("resume", [True, False])
def test_gone_gives_the_place_to_the_new_machine_whether_or_not_the_old_disks_resume(
    make_cluster: MakeCluster, resume: bool
) -> None:
    cluster = make_cluster(5, "--units", 1)
    write(cluster, "stream", 1)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "stream") for node in range(5)))
    cluster.down()
    copies = {
        node: shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in range(1, 5)
    }
    cluster.up()
    cluster.kill(0)
    bring_in(cluster, 5, "replace", 0)
    cluster.down()
    for node in range(1, 6):
        (roll_back if resume else put_back)(cluster, node, copies.get(node))
    start(cluster, 5, 1, 2, 3, 4)
    if resume:
        wait_until(lambda: all(cluster.node(node)["state"] == "serving" for node in copies))
    else:
        wait_until(lambda: all("first start node 0" in cluster.node(node)["problem"] for node in copies))
    cluster.run("recover", "--yes", "--gone", 0)
    assert [node["id"] for node in cluster.status()["nodes"]] == [1, 2, 3, 4, 5]
    check(cluster, "stream", 1)


def test_gone_revokes_the_certificate_that_a_restore_brought_back(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(4, "--tls")
    cluster.down()
    backup = shutil.copytree(disk(cluster, 0), cluster.directory / "backup")
    cluster.up()
    removed = Path(shutil.copy(cluster.directory / "credentials/node3.pem", tmp_path))
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    cluster.down()
    put_back(cluster, 0, backup)
    for node in (1, 2):
        put_back(cluster, node, None)
    start(cluster, 0, 1, 2)
    cluster.run("recover", "--yes", "--gone", 3)
    address = cluster.node(0)["address"]
    assert not answers(address, 1, removed)
    assert not answers(address, 2, removed)
    assert answers(address, 2, cluster.directory / "credentials/node1.pem")
