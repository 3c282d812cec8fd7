"""`recover` merges histories that had different machines."""

import shutil

import pytest

from harness import Cluster, bring_in, free_address, kill, wait_until
from test_catalog_disks import all_serve, check, disk, put_back, saved_catalog_names, start, write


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
