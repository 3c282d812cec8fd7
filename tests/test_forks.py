"""Most nodes are restored and resume by themselves, and then a node returns with the other history."""

import shutil
from pathlib import Path

import seamgrid as sg
from harness import Cluster, wait_until
from test_catalog_disks import CIRCUIT, check, disk, put_back, saved_catalog_names, start, write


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
        put_back(cluster, node, copy)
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
