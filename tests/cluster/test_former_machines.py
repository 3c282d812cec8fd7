"""A machine that has left the cluster, but runs on."""

import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest
import stim

import seamgrid as sg
from disks.test_catalog_disks import MakeCluster
from harness import PROGRAM, Cluster, bring_in, free_address, is_running, seamgrid, wait_until

TIMEOUT = 120


def model(number: int) -> stim.DetectorErrorModel:
    return stim.DetectorErrorModel(f"error({0.1 + number / 1000}) D0 L0")


def save_a_shot(producer: sg.Producer, timeout: float = TIMEOUT) -> None:
    producer.append_shots([[True]])
    producer.flush(timeout)


def test_a_former_machine_is_not_taken_for_the_one_with_its_id(cluster: Cluster, tmp_path: Path) -> None:
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    save_a_shot(sg.Cluster(cluster.file).open_producer("earlier", model(0)))
    cluster.kill(1)
    data = (cluster.directory / "node1").rename(cluster.directory / "node-former")
    bring_in(cluster, 3, "replace", 1)
    bring_in(cluster, 1, "replace", 3)

    words = [PROGRAM, "node", "--cluster", old_file, "--id", 1, "--dir", data, "--units", 1]
    log = tmp_path / "former.log"
    with log.open("wb") as out, subprocess.Popen([str(word) for word in words], stderr=out) as former:
        try:
            wait_until(lambda: "the cluster knows node 1 at" in log.read_text())
            producer = sg.Cluster(old_file).open_producer("run", model(0))
            save_a_shot(producer)
            cluster.kill(2)
            save_a_shot(producer)  # The client has found the new machine.
            cluster.kill(1)
            with pytest.raises(TimeoutError):
                save_a_shot(producer, 3)
        finally:
            former.kill()


@pytest.mark.parametrize("has_left", [False, True])
def test_a_backup_at_another_address_reaches_no_live_cluster(
    cluster: Cluster, tmp_path: Path, has_left: bool
) -> None:
    save_a_shot(sg.Cluster(cluster.file).open_producer("kept", model(0)))
    if has_left:
        former = cluster.node(0)["pid"]
        bring_in(cluster, 3, "replace", 0)
        os.kill(former, signal.SIGTERM)  # It saves its catalog as it stops.
        wait_until(lambda: not is_running(former))
    cluster.down()
    backup = shutil.copytree(cluster.directory / "node0", cluster.directory / "node-backup")
    cluster.up()
    drill = tmp_path / "drill.toml"
    name = tomllib.loads(cluster.file.read_text())["name"]
    drill.write_text(f'version = 1\nname = "{name}"\nnodes = [{{ id = 0, address = "{free_address()}" }}]\n')

    words = [PROGRAM, "node", "--cluster", drill, "--id", 0, "--dir", backup, "--units", 1]
    log = tmp_path / "drill.log"
    with log.open("wb") as out, subprocess.Popen([str(word) for word in words], stderr=out) as copy:
        try:
            wait_until(lambda: "`seamgrid machine replace`" in log.read_text())
            assert seamgrid("stream", "delete", "kept", "--cluster", drill, check=False).returncode != 0
        finally:
            copy.kill()
    assert "kept" in cluster.run("stream", "list").stdout
    assert "A backup needs its old addresses" in log.read_text()


@pytest.mark.parametrize(("is_removed", "moved"), [(False, (1, 2)), (True, (2,))])
def test_a_backup_at_its_own_address_reaches_no_cluster_that_its_file_has_elsewhere(
    cluster: Cluster, tmp_path: Path, is_removed: bool, moved: tuple[int, ...]
) -> None:
    save_a_shot(sg.Cluster(cluster.file).open_producer("kept", model(0)))
    cluster.down()
    backup = shutil.copytree(cluster.directory / "node0", cluster.directory / "node-backup")
    settings = tomllib.loads(cluster.file.read_text())
    cluster.up()
    cluster.kill(0)
    if is_removed:  # Then the drill has two machines that have left, at their old addresses.
        bring_in(cluster, 3, "replace", 0)
        cluster.kill(1)
        bring_in(cluster, 4, "replace", 1)
    nodes = ", ".join(
        f'{{ id = {node["id"]}, address = "{free_address() if node["id"] in moved else node["address"]}" }}'
        for node in settings["nodes"]
    )
    drill = tmp_path / "drill.toml"
    drill.write_text(f'version = 1\nname = "{settings["name"]}"\nnodes = [{nodes}]\n')

    words = [PROGRAM, "node", "--cluster", drill, "--id", 0, "--dir", backup, "--units", 1]
    log = tmp_path / "drill.log"
    with log.open("wb") as out, subprocess.Popen([str(word) for word in words], stderr=out) as copy:
        try:
            wait_until(lambda: "at other addresses than the cluster file" in log.read_text())
            assert seamgrid("stream", "delete", "kept", "--cluster", drill, check=False).returncode != 0
        finally:
            copy.kill()
    assert "kept" in cluster.run("stream", "list").stdout


@pytest.mark.parametrize("newcomers", [(), (7, 8)])
def test_a_backup_reaches_no_cluster_that_its_file_omits(
    cluster: Cluster, tmp_path: Path, newcomers: tuple[int, ...]
) -> None:
    save_a_shot(sg.Cluster(cluster.file).open_producer("kept", model(0)))
    settings = tomllib.loads(cluster.file.read_text())
    cluster.kill(0)
    backup = shutil.copytree(cluster.directory / "node0", cluster.directory / "node-backup")
    addresses = {0: settings["nodes"][0]["address"]} | {node: free_address() for node in newcomers}
    nodes = ", ".join(f'{{ id = {node}, address = "{address}" }}' for node, address in addresses.items())
    drill = tmp_path / "drill.toml"
    drill.write_text(f'version = 1\nname = "{settings["name"]}"\nnodes = [{nodes}]\n')

    words = [PROGRAM, "node", "--cluster", drill, "--id", 0, "--dir", backup, "--units", 1]
    log = tmp_path / "drill.log"
    with log.open("wb") as out, subprocess.Popen([str(word) for word in words], stderr=out) as copy:
        try:
            wait_until(lambda: "serves nothing" in log.read_text() or cluster.node(0)["state"] == "serving")
            assert seamgrid("stream", "delete", "kept", "--cluster", drill, check=False).returncode != 0
        finally:
            copy.kill()
    assert "kept" in cluster.run("stream", "list").stdout
    assert "lacks half or more of nodes 0, 1, 2" in log.read_text()


def test_a_node_starts_with_the_file_from_before_its_cluster_grew(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1)
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    for node in (1, 2):
        bring_in(cluster, node, "add")
    wait_until(lambda: all(node["etcd_voter"] for node in cluster.status()["nodes"]))
    cluster.kill(0)
    words = [PROGRAM, "node", "--cluster", old_file, "--id", 0, "--dir", cluster.directory / "node0"]
    with subprocess.Popen([*map(str, words), "--units", "1"]) as founder:
        try:
            wait_until(lambda: cluster.node(0)["state"] == "serving")
        finally:
            founder.kill()


def test_a_node_starts_with_an_old_file_that_has_one_of_three_ids_elsewhere(cluster: Cluster) -> None:
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    cluster.kill(1)
    bring_in(cluster, 3, "replace", 1)
    cluster.kill(2)
    shutil.rmtree(cluster.directory / "node1")
    bring_in(cluster, 1, "replace", 2)
    cluster.kill(0)
    words = [
        PROGRAM,
        "node",
        "--cluster",
        old_file,
        "--id",
        0,
        "--dir",
        cluster.directory / "node0",
        "--units",
        1,
    ]
    with subprocess.Popen([str(word) for word in words]) as node:
        try:
            wait_until(lambda: cluster.node(0)["state"] == "serving")
        finally:
            node.kill()


def test_a_former_machines_disk_serves_the_one_with_its_id(cluster: Cluster) -> None:
    save_a_shot(sg.Cluster(cluster.file).open_producer("earlier", model(0)))
    cluster.down()
    old = (cluster.directory / "node1").rename(cluster.directory / "node-former")
    cluster.up()
    cluster.kill(1)
    shutil.rmtree(cluster.directory / "node1")
    bring_in(cluster, 3, "replace", 1)
    bring_in(cluster, 1, "replace", 3)
    cluster.kill(1)
    shutil.rmtree(cluster.directory / "node1")
    old.rename(cluster.directory / "node1")
    cluster.up()
    cluster.kill(0)
    save_a_shot(sg.Cluster(cluster.file).open_producer("earlier", model(0)))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs network and mount namespaces")
def test_a_machine_that_wakes_beside_its_successor_ends(open_path: Path) -> None:
    """The old one has a network of its own, and finds itself under its name, as on Debian."""
    nodes = ", ".join(f'{{ id = {n}, address = "m{n}:{7400 + 5 * n}" }}' for n in range(3))
    (open_path / "cluster.toml").write_text(
        f'version = 1\nname = "lab"\ncredentials = "c"\nnodes = [{nodes}]\n'
    )
    script = r"""
        set -e
        export SEAMGRID_CLUSTER=cluster.toml
        node="$0 node --cluster cluster.toml --units 1"
        name() { printf '10.99.0.1 m0 m2\n%s m1\n' $1 >$2; }
        await() { until eval "$1"; do [ $SECONDS -lt 300 ]; sleep 0.2; done; }
        all_serve() { [ "$("$0" status --timeout_s 3 | grep -cE ' serving .* yes +yes ')" = 3 ]; }
        name 10.99.0.2 hosts
        name 127.0.1.1 old-hosts
        mount --bind hosts /etc/hosts
        unshare --net --mount sleep 600 &
        await "[ $(readlink /proc/$$/ns/net) != \$(readlink /proc/$!/ns/net) ] && grep -q sleep /proc/$!/comm"
        on_old="nsenter --target $! --net --mount --wd"
        ip link add near type veth peer far netns $!
        printf 'address add 10.99.0.1/24 dev near\nlink set near up\nlink set lo up\n' | ip -batch -
        printf 'address add 10.99.0.2/24 dev far\nlink set far up\nlink set lo up\n' | $on_old ip -batch -
        $on_old mount --bind old-hosts /etc/hosts

        "$0" credentials --cluster cluster.toml
        for n in 0 2; do $node --id $n --dir node$n & done
        $on_old setsid $node --id 1 --dir old 2>old.log &
        old=$!
        await all_serve
        hung="$old $(cat /proc/$old/task/*/children)"
        kill -STOP $hung
        name 10.99.0.1 hosts
        $node --id 1 --dir new 2>new.log &
        new=$!
        await all_serve
        kill -CONT $hung
        await "grep -qE 'has been replaced|removed member' old.log"
        if grep 'removed member' old.log >&2; then exit 1; fi
        if wait $old; then exit 1; fi
        await all_serve
        kill -0 $new
    """
    flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    words = ["unshare", *flags, "bash", "-c", script, str(PROGRAM)]
    result = subprocess.run(words, cwd=open_path, capture_output=True, text=True, timeout=600, check=False)
    assert result.returncode == 0, result.stderr + (open_path / "old.log").read_text()
