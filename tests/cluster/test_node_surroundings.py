"""What happens around a node, to its folders or its clients, doesn't keep it from serving."""

import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster.test_ownership import as_stranger, needs_root
from harness import PROGRAM, Cluster, seamgrid, wait_until


def test_up_on_a_copy_does_not_take_the_original_for_it(make_cluster, tmp_path: Path) -> None:
    original = make_cluster(1)
    copy = Cluster(tmp_path / "copy")
    copy.directory.mkdir()
    shutil.copy(original.file, copy.file)
    try:
        refused = seamgrid("up", "--dir", copy.directory, "--units", 1, check=False)
    finally:
        copy.destroy()
    assert refused.returncode == 1
    assert "node 0 ended" in refused.stderr


def test_a_node_rejoins_after_the_sockets_were_cleaned_away(cluster: Cluster) -> None:
    for node in cluster.status()["nodes"]:
        for held in Path(f"/proc/{node['pid']}/fd").iterdir():
            if Path(os.path.realpath(held)).name.startswith("seamgrid-etcd-"):
                shutil.rmtree(held.resolve())
    cluster.kill(2)
    cluster.up()
    assert [node["state"] for node in cluster.status()["nodes"]] == 3 * ["serving"]


@needs_root
def test_a_restart_writes_no_credentials_again(make_cluster) -> None:
    cluster = make_cluster(1, "--tls")

    def copies() -> dict[str, int]:
        folder = cluster.directory / "node0" / "control" / "credentials"
        return {file.name: file.stat().st_mtime_ns for file in folder.iterdir()}

    before = copies()
    cluster.down()
    cluster.up()
    assert copies() == before != {}


@pytest.fixture
def lone_node(cluster: Cluster):
    """Starts node 0 alone, so that it has no quorum."""
    cluster.down()
    with ExitStack() as stack:

        def start() -> None:
            folder = cluster.directory / "node0"
            words = [PROGRAM, "node", "--cluster", cluster.file, "--id", "0", "--dir", folder, "--units", "1"]
            stack.callback(stack.enter_context(subprocess.Popen(words)).kill)
            wait_until(lambda: '"unit_pids"' in cluster.run("status", "--json", check=False).stdout)

        yield start


@needs_root
def test_a_node_with_an_empty_disk_admits_no_other_user(cluster: Cluster, lone_node, open_path: Path) -> None:
    shutil.rmtree(cluster.directory / "node0")
    lone_node()
    assert "this cluster belongs to Unix user 0" in as_stranger(cluster, open_path, "status").stderr


def test_clients_that_wait_for_the_catalog_keep_no_majority_from_resuming(
    cluster: Cluster, lone_node
) -> None:
    lone_node()
    ask = 'while :; do "$0" job list --cluster "$1"; sleep 0.2; done'
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "process_group": 0}
    with ExitStack() as stack:
        for _ in range(150):
            waiter = stack.enter_context(subprocess.Popen(["sh", "-c", ask, PROGRAM, cluster.file], **quiet))
            stack.callback(os.killpg, waiter.pid, 9)
        cluster.up("--only", 1)
        assert cluster.node(1)["state"] == "serving"
