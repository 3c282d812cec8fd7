"""What an open client, or a machine that was away, has of a stream after disks are lost or put back."""

import re
import shutil
from collections.abc import Callable
from pathlib import Path
from urllib.request import urlopen

import numpy as np
import pytest
import stim

import seamgrid
from disks.test_catalog_disks import all_serve, start
from harness import Cluster, wait_until

MODEL = stim.DetectorErrorModel("error(0.1) D0 L0")


def append(cluster: Cluster, name: str, shots: int, *, flipped: bool = False) -> int:
    """Returns the shots that the stream had before."""
    with seamgrid.Cluster(cluster.file) as client, client.open_producer(name, MODEL) as producer:
        found = producer.position.shot
        producer.append_shots(np.full((shots, 1), flipped))
        producer.flush(60)
    return found


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_consumer_that_read_what_a_restore_took_skips_no_new_round(
    make_cluster: Callable[..., Cluster], tmp_path: Path, nodes: int
) -> None:
    cluster = make_cluster(nodes, "--units", 1)
    append(cluster, "run", 10)
    with seamgrid.Cluster(cluster.file) as client, client.open_consumer("run") as consumer:
        cluster.down()
        for node in range(nodes):
            shutil.copytree(cluster.directory / f"node{node}", tmp_path / f"copy{node}")
        cluster.up("--units", 1)
        append(cluster, "run", 10)
        for _ in range(20):
            consumer.read(60)  # It confirms nothing, so the copies have its cursor.
        cluster.down()
        for node in range(nodes):
            shutil.rmtree(cluster.directory / f"node{node}")
            shutil.move(tmp_path / f"copy{node}", cluster.directory / f"node{node}")
        cluster.up("--units", 1)
        assert append(cluster, "run", 20, flipped=True) == 10
        with pytest.raises(seamgrid.Error, match="has lost rounds"):
            consumer.read(60)


def test_a_producer_whose_whole_stream_a_restore_took_is_told(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1, "--units", 1)
    cluster.down()
    shutil.copytree(cluster.directory / "node0", tmp_path / "copy")
    cluster.up("--units", 1)
    for earlier in range(20):  # So that the restored catalog stays short of its id.
        append(cluster, f"earlier {earlier}", 1)
    producer = seamgrid.Cluster(cluster.file).open_producer("run", MODEL)
    cluster.down()
    shutil.rmtree(cluster.directory / "node0")
    shutil.move(tmp_path / "copy", cluster.directory / "node0")
    cluster.up("--units", 1)
    producer.append_shots(np.zeros((1, 1), bool))
    with pytest.raises(seamgrid.Error, match="was deleted"):
        producer.flush(60)


def rounds_saved(cluster: Cluster, node: int) -> int:
    with urlopen(f"http://127.0.0.1:{cluster.node(node)['page_port']}/metrics", timeout=60) as page:
        found = re.search(r"\nseamgrid_rounds_saved_total (\d+)", page.read().decode())
    assert found
    return int(found[1])


def test_recover_takes_a_stream_from_a_machine_that_it_had_left(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5, "--replicas", 3, "--units", 1)
    cluster.down()
    cluster.file.write_text(cluster.file.read_text().replace("[limits]\n", "[limits]\nreplace_after_s = 2\n"))
    cluster.up("--units", 1)
    append(cluster, "run", 100)
    away = cluster.status()["streams"][0]["replicas"][0]
    wait_until(lambda: rounds_saved(cluster, away) >= 100)  # A majority may have done without it.
    wait_until(lambda: all_serve(cluster))
    cluster.kill(away)
    wait_until(lambda: away not in cluster.status()["streams"][0]["replicas"])
    holders = cluster.status()["streams"][0]["replicas"]
    cluster.down()
    for node in holders:
        shutil.rmtree(cluster.directory / f"node{node}" / "journal")
    start(cluster, *range(5))
    wait_until(
        lambda: all(
            node["state"] == "serving" or "recover" in str(node["problem"])
            for node in cluster.status()["nodes"]
        )
    )
    assert "run" in cluster.run("recover", "--yes").stdout
    assert append(cluster, "run", 1) == 100
