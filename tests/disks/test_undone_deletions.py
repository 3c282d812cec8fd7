"""A restore brings back a deleted stream, and a node that knows of the deletion returns later."""

import shutil

from disks.test_catalog_disks import all_serve, disk, put_back, roll_back, saved_catalog_names, start
from disks.test_restored_streams import append
from harness import Cluster, wait_until


def test_a_deletion_after_a_recovery_takes_no_later_rounds_unnamed(cluster: Cluster) -> None:
    append(cluster, "precious", 10)
    wait_until(lambda: saved_catalog_names(cluster, 2, "precious") and all_serve(cluster))
    cluster.down()
    copies = [shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in (0, 1)]
    for node in (0, 1):
        put_back(cluster, node, None)
    start(cluster, 0, 1, 2)
    cluster.run("recover", "--yes")
    cluster.run("stream", "delete", "precious")
    wait_until(lambda: not saved_catalog_names(cluster, 2, "precious"))
    cluster.down()

    for node, copy in enumerate(copies):
        roll_back(cluster, node, copy)
    start(cluster, 0, 1)
    assert append(cluster, "precious", 100) == 10
    start(cluster, 2)
    wait_until(lambda: any("recover" in node["problem"] for node in cluster.status()["nodes"]))
    said = cluster.run("recover", "--yes").stdout
    wait_until(lambda: all_serve(cluster))
    if cluster.status()["streams"]:
        assert append(cluster, "precious", 1) == 110
    else:
        assert "  precious of " in said
        wait_until(lambda: list(disk(cluster, 0).glob("journal/aside-*/*.segment")))
