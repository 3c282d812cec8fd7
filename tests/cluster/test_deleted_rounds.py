"""What `status` counts of deleted streams."""

import seamgrid
from disks.test_catalog_disks import MakeCluster, write
from harness import wait_until


def test_deleted_streams_stay_in_the_rounds_acknowledged(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(9, "--replicas", 3, "--units", 1)  # More cells than a client links to.
    for tag in range(24):
        write(cluster, f"s{tag}", tag)
    wait_until(lambda: len({stream["acknowledged"] for stream in cluster.status()["streams"]}) == 1)
    before = cluster.status()["acknowledged"]
    for tag in range(24):
        with seamgrid.Cluster(cluster.file) as client:
            client.delete_stream(f"s{tag}")
    wait_until(lambda: not cluster.status()["streams"])
    assert cluster.status()["acknowledged"] == before > 0
