"""Directories that were copied, beside peers that can't tell how old they are."""

import shutil
import subprocess

from disks.test_catalog_disks import MakeCluster, all_serve, disk, put_back, saved_catalog_names, start
from disks.test_restored_streams import append
from harness import PROGRAM, Cluster, wait_until


def test_a_copy_waits_for_the_only_node_that_knows_it_is_old(cluster: Cluster) -> None:
    append(cluster, "run", 10)
    wait_until(lambda: cluster.node(2)["state"] == "serving")
    cluster.kill(2)
    cluster.down()
    copy = shutil.copytree(disk(cluster, 0), cluster.directory / "copy")
    start(cluster, 0, 1)
    append(cluster, "run", 10)
    cluster.down()
    put_back(cluster, 0, copy)
    start(cluster, 0, 2)
    wait_until(lambda: cluster.node(0)["state"] == "serving" or "confirm" in cluster.node(0)["problem"])
    assert "first start node 1" in cluster.node(0)["problem"]
    start(cluster, 1)
    wait_until(lambda: all_serve(cluster))
    assert append(cluster, "run", 1) == 20


def test_a_majority_of_copies_goes_on_only_by_recover(cluster: Cluster) -> None:
    append(cluster, "run", 10)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "run") for node in (0, 1)))
    cluster.down()
    for node in (0, 1):
        put_back(cluster, node, shutil.copytree(disk(cluster, node), cluster.directory / "copy"))
    start(cluster, 0, 1)
    wait_until(lambda: all("first start node 2" in cluster.node(node)["problem"] for node in (0, 1)))
    assert "  run of " in cluster.run("recover", "--yes").stdout
    assert append(cluster, "run", 1) == 10
    assert append(cluster, "later", 1) == 0


def test_a_backup_over_later_files_is_refused(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1, "--units", 1)
    append(cluster, "night", 100)
    cluster.down()
    copy = shutil.copytree(disk(cluster, 0), cluster.directory / "copy")
    cluster.up()
    append(cluster, "night", 1)
    cluster.run("stream", "delete", "night")
    cluster.down()

    shutil.copytree(copy, disk(cluster, 0), dirs_exist_ok=True)
    words = [PROGRAM, "node", "--cluster", cluster.file, "--id", "0", "--dir", disk(cluster, 0)]
    refusal = subprocess.run(words, capture_output=True, text=True, timeout=60, check=False)
    assert refusal.returncode != 0
    assert "Empty the directory" in refusal.stderr
    put_back(cluster, 0, copy)
    cluster.up()
    assert append(cluster, "night", 1) == 100
