"""What `status` and the metrics say of a node."""

import shutil
from urllib.request import ProxyHandler, build_opener

from disks.test_catalog_disks import MakeCluster, all_serve, put_back, write
from harness import Cluster, bring_in, paused, wait_until


def test_status_with_an_old_file_finds_an_id_at_its_new_address(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(4)
    with_old_file = Cluster(cluster.directory)
    with_old_file.file = shutil.copyfile(cluster.file, cluster.directory / "old.toml")
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    put_back(cluster, 3, None)
    bring_in(cluster, 3, "add")
    wait_until(lambda: all_serve(with_old_file))


def test_a_node_that_missed_a_writer_is_healthy_only_with_its_rounds(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(3, "--tls")
    write(cluster, "early", 1)
    wait_until(lambda: all_serve(cluster))
    node = cluster.node(2)
    page = f"http://127.0.0.1:{int(node['address'].split(':')[1]) + 4}/metrics"

    def metric(name: str) -> float:
        with build_opener(ProxyHandler({})).open(page, timeout=60) as reply:
            return float(reply.read().decode().split(f"\nseamgrid_{name} ")[1].split()[0])

    rounds = metric("rounds_saved_total")
    with paused(node["pid"]):  # The producer leaves before its handshake with this node has ended.
        write(cluster, "late", 2)
    wait_until(lambda: metric("healthy"))
    assert metric("rounds_saved_total") == 2 * rounds > 0
