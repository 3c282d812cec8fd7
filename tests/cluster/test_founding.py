"""`seamgrid init`, and the nodes that found nothing without it."""

import re
import shutil
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

import seamgrid as sg
from disks.test_catalog_disks import CIRCUIT, MakeCluster, all_serve, check, disk, put_back, write
from disks.test_forks import run_node
from harness import PROGRAM, Cluster, free_address, release, wait_until
from reboots import reboot


def written_by_hand(directory: Path, nodes: int, settings: str = "") -> Cluster:
    cluster = Cluster(directory)
    listed = ", ".join(f'{{ id = {node}, address = "{free_address()}" }}' for node in range(nodes))
    cluster.file.write_text(f'version = 1\nname = "lab"\nnodes = [{listed}]\n{settings}\n')
    if "credentials" in settings:
        cluster.run("credentials")
    return cluster


def with_copied_file(cluster: Cluster, name: str) -> Cluster:
    copy = Cluster(cluster.directory)
    copy.file = Path(shutil.copy(cluster.file, cluster.directory / name))
    return copy


def id_of(cluster: Cluster) -> str | None:
    return tomllib.loads(cluster.file.read_text()).get("id")


@contextmanager
def run_nodes(*files: Cluster) -> Iterator[None]:
    """Node N gets the Nth file."""
    with ExitStack() as running:
        for node, cluster in enumerate(files):
            running.enter_context(run_node(cluster, node))
        yield


def all_wait_for_init(cluster: Cluster) -> bool:
    return all("`seamgrid init`" in (node["problem"] or "") for node in cluster.status()["nodes"])


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_small_cluster_that_may_have_grown_is_founded_only_by_init(tmp_path: Path, nodes: int) -> None:
    cluster = written_by_hand(tmp_path, nodes, 'credentials = "credentials"')
    shutil.copy(tmp_path / "credentials/node0.pem", tmp_path / "credentials/node7.pem")
    first = with_copied_file(cluster, "first.toml")
    with run_nodes(*[first] * nodes):
        wait_until(lambda: all_wait_for_init(cluster))
        cluster.run("init")
        assert all_serve(cluster)
        write(cluster, "stream", 1)
        founded = cluster.file.read_text()
        assert "nothing was changed" in cluster.run("init").stdout
        assert cluster.file.read_text() == founded
    with run_nodes(*[first] * nodes):
        check(cluster, "stream", 1)
    for node in range(nodes):
        put_back(cluster, node, None)
    with run_nodes(*[first] * nodes):
        wait_until(lambda: all_wait_for_init(first))


def test_no_file_that_init_has_written_founds_again(tmp_path: Path) -> None:
    cluster = written_by_hand(tmp_path, 3)
    unmarked = with_copied_file(cluster, "unmarked.toml")
    with subprocess.Popen([PROGRAM, "init", "--cluster", cluster.file]) as init:
        try:
            wait_until(lambda: id_of(cluster) == "new")
            marked = with_copied_file(cluster, "marked.toml")
            with run_nodes(marked, marked, marked):
                assert init.wait(120) == 0
                write(cluster, "stream", 1)
        finally:
            init.kill()
    assert re.fullmatch("[0-9a-f]{16}", id_of(cluster) or "")
    for node in range(3):
        put_back(cluster, node, None)

    with run_nodes(unmarked, unmarked, marked):  # One such file is enough.
        wait_until(lambda: all_wait_for_init(marked))
    with run_nodes(cluster, cluster, cluster):
        wait_until(lambda: all_wait_for_init(cluster))
        for file in (cluster, marked):
            refused = file.run("init", check=False)
            assert refused.returncode == 1
            assert "has the `id` of a cluster that has been founded" in refused.stderr
        assert all_wait_for_init(cluster)


def test_a_file_with_an_id_works_with_no_other_cluster_of_its_name(cluster: Cluster) -> None:
    unmarked = with_copied_file(cluster, "unmarked.toml")
    write(cluster, "stream", 1)
    cluster.run("init")
    cluster.down()
    original = [disk(cluster, node).rename(cluster.directory / f"original{node}") for node in range(3)]

    with run_nodes(unmarked, unmarked, unmarked):
        wait_until(lambda: all_serve(unmarked))
        write(unmarked, "other", 2)
        with pytest.raises(sg.Error, match="the same name, but the id"):
            sg.Cluster(cluster.file).open_producer("stream", CIRCUIT)
        assert cluster.run("stream", "delete", "other", check=False).returncode == 1
        check(unmarked, "other", 2)

    for node in (0, 1):
        put_back(cluster, node, original[node])
        reboot(disk(cluster, node))  # Or the machine would remember another journal there.
    cluster.up()
    check(cluster, "stream", 1)
    assert "this directory is of the cluster with id" in (cluster.directory / "node2.log").read_text()
    assert list(disk(cluster, 2).glob("control/aside-*/journal"))


def test_an_id_is_kept_by_other_commands_and_checked(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1, "--tls")
    cluster.run("init")
    cluster.run("user", "add", "ada", "--out", tmp_path / "ada")
    ada = Cluster(tmp_path / "ada")
    assert id_of(ada) == id_of(cluster) is not None
    write(ada, "stream", 1)
    for bad in ("", "0" * 16, "12ab", "a cluster"):
        ada.file.write_text(re.sub('id = ".*"', f'id = "{bad}"', ada.file.read_text()))
        assert "cluster.toml:3: `id` isn't one that" in ada.run("status", check=False).stderr


def test_no_id_is_written_while_the_previous_release_runs_a_node(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    up = [release("c5f07634") / "build/seamgrid", "up", "--dir", cluster.directory, "--units", "1"]
    try:
        subprocess.run(up, check=True)
        before = cluster.file.read_text()
        assert "upgrade every node first" in cluster.run("init", check=False).stderr
        assert cluster.file.read_text() == before
        cluster.down()
        cluster.up()
        wait_until(lambda: cluster.status()["cluster_version"] >= 6)
        cluster.run("init")
        assert id_of(cluster) is not None
        write(cluster, "stream", 1)
    finally:
        cluster.destroy()
