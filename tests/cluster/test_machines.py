"""Machines come and go while a sweep runs, and checks every correction."""

import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import PROGRAM, Cluster, bring_in, kill, wait_until
from sweeping import SMALL, Sweep

STREAMS = 12


def keep_going(cluster: Cluster) -> None:
    """Waits until every stream has made progress."""
    before = {stream["id"]: stream["confirmed"] for stream in cluster.status()["streams"]}
    wait_until(
        lambda: sum(s["confirmed"] > before.get(s["id"], 0) for s in cluster.status()["streams"]) == STREAMS
    )


@contextmanager
def load(cluster: Cluster, directory: Path) -> Iterator[None]:
    sweep = Sweep(directory / "sweep", {**SMALL, "count": STREAMS, "rate": 2000}, seconds=3000)
    with sweep.start(cluster) as process:
        try:
            keep_going(cluster)
            yield
            keep_going(cluster)
            process.send_signal(signal.SIGINT)
            assert process.wait(timeout=300) == 0
        finally:
            process.kill()
    assert sweep.report()["delivered"] > 0


def placements(cluster: Cluster) -> list[set[int]]:
    return [set(stream["replicas"]) for stream in json.loads(cluster.run("stream", "list", "--json").stdout)]


def test_every_machine_is_exchanged_under_load(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(3, "--tls")
    with load(cluster, tmp_path):
        assert "streams need 3" in cluster.run("machine", "remove", 0, check=False).stderr
        bring_in(cluster, 3, "add")
        assert placements(cluster) == [{0, 1, 2, 3}] * STREAMS

        removed = cluster.node(0)["pid"]
        cluster.run("machine", "remove", 0)
        kill(removed)
        keep_going(cluster)

        for old, new in ((1, 4), (2, 5)):
            cluster.kill(old)
            bring_in(cluster, new, "replace", old)
        assert placements(cluster) == [{3, 4, 5}] * STREAMS
        wait_until(lambda: all(node["safe_to_stop"] for node in cluster.status()["nodes"]))
    assert [node["id"] for node in cluster.status()["nodes"]] == [3, 4, 5]


def test_a_drained_machine_holds_nothing_and_can_return(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(4, "--replicas", 3)
    with load(cluster, tmp_path):
        assert any(2 in replicas for replicas in placements(cluster))
        cluster.run("machine", "drain", 2)
        assert placements(cluster) == [{0, 1, 3}] * STREAMS
        wait_until(lambda: cluster.node(2)["state"] == "draining")
        cluster.run("machine", "add", "--id", 2, "--address", cluster.node(2)["address"])
        wait_until(lambda: cluster.node(2)["state"] == "serving")


def test_nodes_restart_one_at_a_time_under_load(cluster: Cluster, tmp_path: Path) -> None:
    with load(cluster, tmp_path):
        for node in range(3):
            wait_until(lambda node=node: cluster.node(node)["safe_to_stop"])
            cluster.kill(node)
            keep_going(cluster)
            cluster.up()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs network and mount namespaces")
@pytest.mark.parametrize(
    "hosts", [("six.example", "::1"), ("four.example.", "127.0.0.1")], ids=["ipv6", "dot"]
)
def test_nodes_start_under_any_kind_of_host_name(open_path: Path, hosts: tuple[str, str]) -> None:
    name, address = hosts
    (open_path / "hosts").write_text(f"{address} {name.rstrip('.')}\n")
    nodes = ", ".join(f'{{ id = {n}, address = "{name}:{7400 + 5 * n}" }}' for n in range(3))
    (open_path / "cluster.toml").write_text(
        f'version = 1\nname = "lab"\ncredentials = "c"\nnodes = [{nodes}]\n'
    )
    (open_path / "model.dem").write_text("error(0.1) D0 L0\n")
    script = """
        ip link set lo up && mount --bind hosts /etc/hosts || exit
        "$0" credentials --cluster cluster.toml >&2 || exit
        for n in 0 1 2; do "$0" node --cluster cluster.toml --id $n --dir node$n --units 1 & done
        trap 'kill $(jobs -p); wait' EXIT
        until [ "$("$0" status --cluster cluster.toml | grep -c ' serving ')" = 3 ]; do
            [ $SECONDS -lt 120 ] && sleep 0.2 || exit
        done
        echo 1 | "$0" predict --dem model.dem --in_format 01 --cluster cluster.toml
    """
    words = ["unshare", "--net", "--mount", "bash", "-c", script, str(PROGRAM)]
    result = subprocess.run(words, cwd=open_path, capture_output=True, text=True, check=False)
    assert result.stdout == "1\n", result.stderr
