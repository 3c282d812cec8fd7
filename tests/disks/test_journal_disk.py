"""A journal that has a disk of its own."""

import contextlib
import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from disks.test_catalog_disks import MakeCluster, all_serve
from harness import PROGRAM, wait_until
from harness import seamgrid as run


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_unread_rounds_are_refused_before_they_fill_the_journals_own_disk(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1, "--units", 1)
    cluster.down()
    script = """
        mv node0/journal copy && mkdir node0/journal && mount -t tmpfs -o size=576m none node0/journal || exit
        cp -a copy/. node0/journal && exec "$0" node --cluster cluster.toml --id 0 --dir node0 --units 1
    """
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=65, rounds=7, after_clifford_depolarization=0.05
    )
    mebibyte = np.random.default_rng(1).integers(256, size=(1 << 14, 64), dtype=np.uint8)

    def fill(producer: seamgrid.Producer) -> None:
        for _ in range(64):  # A quarter of what lies beyond the reserve is 16.
            producer.append_shots(mebibyte, bit_packed=True)
            with contextlib.suppress(TimeoutError):
                producer.flush(1)

    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, PROGRAM], cwd=cluster.directory) as node:
        try:
            wait_until(lambda: all_serve(cluster))
            client = seamgrid.Cluster(cluster.file)
            producer = client.open_producer("unread", circuit, when_full="raise")
            with pytest.raises(seamgrid.BacklogFull, match="node's disk"):
                fill(producer)
            client.delete_stream("unread")
            client.open_producer("idle", circuit)
            Path(f"/proc/{node.pid}/root{cluster.directory}/node0/journal/filler").write_bytes(
                bytes(64 << 20)
            )
            wait_until(lambda: cluster.node(0)["state"] == "failing")
            assert "disk is full" in cluster.node(0)["problem"]
            assert cluster.node(0)["free_disk_bytes"] < 512 << 20

            client.delete_stream("idle")
            wait_until(lambda: cluster.node(0)["state"] == "serving")
            status = run("status", "--cluster", cluster.file, "--wait_s", 0.1, "--timeout_s", 60, check=False)
            assert status.returncode != 0
            assert "disk is full" in status.stdout
        finally:
            node.terminate()
