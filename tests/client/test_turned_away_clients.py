"""With credentials, a restarted node turns clients away until it has read the catalog. That is no silence."""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import seamgrid as sg
from disks.test_catalog_disks import CIRCUIT, MakeCluster, saved_catalog_names, start
from harness import PROGRAM, Cluster, kill, wait_until

ALLOWED_SILENCE_S = 10  # A temporary stream's, and here a shot's.


def outlasts_an_outage(cluster: Cluster, client: subprocess.Popen[bytes], end: Callable[[], object]) -> None:
    """The client is gone for good, but the nodes can't know that. A slow machine only delays the `end`."""
    early = cluster.status()["streams"][0]["replicas"][:2]
    for pid in [node["pid"] for node in cluster.status()["nodes"]]:
        kill(pid)
    client.kill()
    start(cluster, *early)
    time.sleep(ALLOWED_SILENCE_S + 5)
    back = time.monotonic()
    start(cluster, *set(range(5)) - set(early))
    end()
    assert time.monotonic() - back > ALLOWED_SILENCE_S - 1


def test_a_shot_is_sealed_no_sooner_for_it(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(5, "--tls", "--replicas", 3, "--units", 1)
    cluster.seal_after(ALLOWED_SILENCE_S)
    script = """
import sys, seamgrid, stim
producer = seamgrid.Cluster(sys.argv[1]).open_producer("stream", stim.Circuit(sys.argv[2]))
producer.append([False] * producer.model.first_detector(2))
producer.flush(120)
print(flush=True)
sys.stdin.read()
"""
    words = [sys.executable, "-c", script, cluster.file, str(CIRCUIT)]

    def read_the_seal() -> None:
        assert next(iter(sg.Cluster(cluster.file).open_consumer("stream"))).sealed

    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as producer:
        assert producer.stdout.readline()
        outlasts_an_outage(cluster, producer, read_the_seal)


def test_a_temporary_stream_is_deleted_no_sooner_for_it(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(5, "--tls", "--replicas", 3, "--units", 1)
    CIRCUIT.detector_error_model().to_file(tmp_path / "model.dem")
    words = [PROGRAM, "predict", "--dem", tmp_path / "model.dem", "--cluster", cluster.file]

    def is_deleted() -> bool:
        listed = cluster.run("stream", "list", "--json", check=False)
        return listed.returncode == 0 and not json.loads(listed.stdout)

    with subprocess.Popen(words, stdin=subprocess.PIPE) as predict:
        wait_until(lambda: cluster.status()["streams"])
        (stream,) = cluster.status()["streams"]
        wait_until(
            lambda: all(saved_catalog_names(cluster, node, stream["name"]) for node in stream["replicas"])
        )
        outlasts_an_outage(cluster, predict, lambda: wait_until(is_deleted))
