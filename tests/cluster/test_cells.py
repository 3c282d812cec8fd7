"""Clusters with `replicas`, whose nodes and clients keep to cells."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from cluster.test_machines import STREAMS, load, placements
from disks.test_catalog_disks import check, keep_copy, put_back, write
from harness import Cluster, wait_until
from jobs import Job
from sweeping import SMALL, Sweep

MakeCluster = Callable[..., Cluster]


def linked_from(cluster: Cluster, node: int) -> set[int]:
    """The nodes to whose ports for rounds this one has a connection."""
    nodes = cluster.status()["nodes"]
    sockets = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
    remote = {line.split()[3] for line in sockets if f"pid={nodes[node]['pid']}," in line}
    return {other["id"] for other in nodes if other["address"] in remote}


def test_nodes_keep_to_their_cell_and_it_still_knows_an_old_disk(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(10, "--replicas", 5, "--units", 1)
    wait_until(lambda: linked_from(cluster, 1) == {0, 2, 3, 4} and linked_from(cluster, 9) == {5, 6, 7, 8})
    voter = next(node["id"] for node in cluster.status()["nodes"] if node["etcd_voter"])
    copy = keep_copy(cluster, voter)
    write(cluster, "newest", 1)
    cluster.down()
    put_back(cluster, voter, copy)
    cluster.up("--units", 1)
    assert "less than this node once wrote" in (cluster.directory / f"node{voter}.log").read_text()
    check(cluster, "newest", 1)


def test_a_machine_that_stays_away_is_replaced_under_load(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(6, "--replicas", 3, "--units", 1)
    cluster.down()
    cluster.file.write_text(cluster.file.read_text().replace("[limits]\n", "[limits]\nreplace_after_s = 2\n"))
    cluster.up("--units", 1)

    def is_rid_of(node: int) -> bool:
        found = placements(cluster)
        return len(found) == STREAMS and all(len(replicas - {node}) == 3 for replicas in found)

    with load(cluster, tmp_path):
        # Without the first replacement, the second failure would leave a stream one replica.
        first, second, _ = sorted(placements(cluster)[0])
        for node in (first, second):
            cluster.kill(node)
            wait_until(lambda node=node: is_rid_of(node))


def test_a_client_of_any_cell_gets_a_streams_model(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(12, "--replicas", 3, "--units", 1)
    write(cluster, "stream", 1)
    for _ in range(30):  # Each new client picks two of the four cells.
        check(cluster, "stream", 1)


def test_a_job_avoids_machines_that_are_down(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(12, "--replicas", 3, "--units", 1)
    for node in (10, 11):  # The job's lead has no heartbeats from their cell.
        cluster.kill(node)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 100, "count": 12}, seconds=3600))
    wait_until(lambda: len(placements(cluster)) == 12)
    assert not set.union(*placements(cluster)) & {10, 11}
    job.wait_for_shots()
