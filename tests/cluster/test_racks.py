"""Racks, for streams and for the catalog's voters, on real nodes."""

import re
import urllib.request
from collections.abc import Callable
from pathlib import Path

import numpy as np
import stim

import seamgrid as sg
from harness import Cluster, bring_in, free_address, kill, seamgrid, wait_until

MODEL = stim.DetectorErrorModel("error(0.1) D0 L0\nerror(0.1) D0 D1\nerror(0.1) D1")
SHOTS = np.array([[1, 0], [0, 1], [1, 1]] * 5, dtype=bool)


def spread(cluster: Cluster) -> tuple[int, int]:
    """The fewest racks in which a stream has serving copies, and the racks that have voters."""
    status = cluster.status()
    racks = {node["id"]: node["rack"] for node in status["nodes"] if node["state"] == "serving"}
    streams = [{racks[node] for node in stream["replicas"] if node in racks} for stream in status["streams"]]
    return min(map(len, streams)), len({node["rack"] for node in status["nodes"] if node["etcd_voter"]})


def write(client: sg.Cluster, name: str) -> None:
    producer = client.open_producer(name, MODEL)
    producer.append_shots(SHOTS)
    producer.close(60)


def check(client: sg.Cluster, name: str) -> None:
    found = [part.observables for part in client.open_consumer(name) if part.completes_shot]
    assert np.array_equal(found, sg.Decoder.from_detector_error_model(MODEL).decode_batch(SHOTS))


def test_a_cluster_that_is_given_racks_outlives_one(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(9, "--replicas", 3, "--units", 1)
    assert {node["rack"] for node in cluster.status()["nodes"]} == {None}
    names = [str(number) for number in range(12)]
    with sg.Cluster(cluster.file) as client:
        for name in names:
            write(client, name)
        in_racks = re.sub(
            r"id = (\d)\n", lambda m: f'{m[0]}rack = "r{int(m[1]) // 3}"\n', cluster.file.read_text()
        )
        cluster.file.write_text(in_racks)
        cluster.kill(8)
        cluster.up("--units", 1)
        wait_until(lambda: spread(cluster) == (3, 3))
        assert "survives the loss of any 1 rack." in cluster.status()["promise"]
        for node in cluster.status()["nodes"][:3]:
            kill(node["pid"])
        write(client, "new")
        for name in [*names, "new"]:
            check(client, name)


def test_racks_are_dealt_shown_and_kept(make_cluster: Callable[..., Cluster]) -> None:
    def racks() -> list[str]:
        in_catalog = [node["rack"] for node in cluster.status()["nodes"]]
        assert in_catalog == re.findall(r'rack = "(.*)"', cluster.file.read_text())
        return in_catalog

    cluster = make_cluster(4, "--replicas", 3, "--racks", 2, "--units", 1)
    assert racks() == ["r0", "r0", "r1", "r1"]
    assert "The loss of one rack can stop a stream." in cluster.status()["promise"]
    cluster.up("--racks", 3)
    assert racks() == ["r0", "r0", "r1", "r2"]
    assert re.search(r"address +rack .*\n(.*\n){3}3 .* r2 ", cluster.run("status").stdout)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert ">r2<" in opener.open(f"http://127.0.0.1:{cluster.node(0)['page_port']}/").read().decode()

    for flags, complaint in [((), "say with --rack"), (("--rack", "a b"), "a rack's name must be")]:
        refused = cluster.run("machine", "add", "--id", 4, "--address", free_address(), *flags, check=False)
        assert refused.returncode == 1
        assert complaint in refused.stderr
    bring_in(cluster, 4, "add", "--rack", "west")
    bring_in(cluster, 5, "replace", 3)
    cluster.run("machine", "add", "--id", 1, "--address", cluster.node(1)["address"], "--rack", "east")
    assert racks() == ["r0", "east", "r1", "west", "r2"]


def test_up_refuses_more_racks_than_nodes(tmp_path: Path) -> None:
    refused = seamgrid("up", "--dir", tmp_path, "--racks", 4, check=False)
    assert refused.returncode == 1
    assert "4 racks need at least as many nodes" in refused.stderr
    assert not (tmp_path / "cluster.toml").exists()


def test_replace_ends_beside_a_dead_machine(cluster: Cluster) -> None:
    with sg.Cluster(cluster.file) as client:
        write(client, "old")
        cluster.kill(2)
        leaving = cluster.node(1)["pid"]
        bring_in(cluster, 3, "replace", 1, "--timeout_s", 60)
        kill(leaving)
        write(client, "new")
        for name in ("old", "new"):
            check(client, name)
