"""Real nodes that return with old, foreign, damaged or empty directories, and `seamgrid recover`."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TextIO

import pytest
import stim

import seamgrid as sg
from harness import PROGRAM, Cluster, bring_in, children, kill, paused, seamgrid, wait_until
from reboots import reboot

CIRCUIT = stim.Circuit.generated(
    "repetition_code:memory", distance=3, rounds=4, after_clifford_depolarization=0.05
)
MakeCluster = Callable[..., Cluster]


def write(cluster: Cluster, name: str, seed: int) -> None:
    producer = sg.Cluster(cluster.file).open_producer(name, CIRCUIT)
    producer.append_shots(CIRCUIT.compile_detector_sampler(seed=seed).sample(30))
    producer.close(120)


def check(cluster: Cluster, name: str, seed: int) -> None:
    decoder = sg.Decoder.from_stim_circuit(CIRCUIT)
    shots = CIRCUIT.compile_detector_sampler(seed=seed).sample(30)
    found = [sorted(each.edges.tolist()) for each in sg.Cluster(cluster.file).open_consumer(name)]
    assert found == [sorted(decoder.decode_to_edges_array(shot).tolist()) for shot in shots]


def disk(cluster: Cluster, node: int) -> Path:
    return cluster.directory / f"node{node}"


def keep_copy(cluster: Cluster, node: int) -> Path:
    """Copies a node's directory while it is stopped, and lets the copy grow old."""
    cluster.kill(node)
    copy = shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}")
    cluster.up()
    time.sleep(2)
    return copy


def put_back(cluster: Cluster, node: int, copy: Path | None) -> None:
    shutil.rmtree(disk(cluster, node))
    if copy:
        copy.rename(disk(cluster, node))


def roll_back(cluster: Cluster, node: int, copy: Path | None) -> None:
    """As a whole disk goes back across a reboot: nothing shows that the files are copies."""
    put_back(cluster, node, copy)
    for segment in disk(cluster, node).glob("journal/*.segment"):
        segment.touch()
    reboot(disk(cluster, node))


def start(cluster: Cluster, *nodes: int) -> None:
    """Starts nodes that may not come to serve."""
    for node in nodes:
        words = [PROGRAM, "up", "--dir", cluster.directory, "--units", "1", "--only", str(node)]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL) as up:
            wait_until(lambda node=node: cluster.node(node)["state"] not in ("stopped", "unreachable"))
            up.kill()


def all_serve(cluster: Cluster) -> bool:
    return all(node["state"] == "serving" for node in cluster.status()["nodes"])


def test_an_old_disk_waits_for_the_intact_one_and_says_so(cluster: Cluster) -> None:
    copy = keep_copy(cluster, 0)
    cluster.kill(2)
    write(cluster, "newest", 1)
    cluster.down()
    put_back(cluster, 0, copy)
    start(cluster, 0, 2)
    wait_until(lambda: "node 0 has old or damaged data, node 1 doesn't answer" in cluster.node(2)["problem"])
    cluster.up()
    check(cluster, "newest", 1)


def test_another_clusters_directory_is_set_aside(cluster: Cluster) -> None:
    write(cluster, "stream", 1)
    wait_until(lambda: all(any((disk(cluster, 2) / part).iterdir()) for part in ("journal", "models")))
    wait_until(lambda: saved_catalog_names(cluster, 2, "stream"))
    foreign = keep_copy(cluster, 2)
    cluster.destroy()
    cluster.up()
    write(cluster, "stream", 2)
    cluster.kill(2)
    put_back(cluster, 2, foreign)
    cluster.up()
    (aside,) = (disk(cluster, 2) / "control").glob("aside-*")
    assert all(any((aside / part).iterdir()) for part in ("journal", "models", "control/etcd"))
    cluster.kill(0)
    check(cluster, "stream", 2)


def test_another_clusters_directory_ends_no_running_producer(cluster: Cluster) -> None:
    for name in ("first", "second", "third"):
        write(cluster, name, 1)
    cluster.run("stream", "delete", "first")
    wait_until(
        lambda: saved_catalog_names(cluster, 2, "third") and not saved_catalog_names(cluster, 2, "first")
    )
    foreign = keep_copy(cluster, 2)
    cluster.destroy()
    cluster.up()
    client = sg.Cluster(cluster.file)
    producers = {name: client.open_producer(name, CIRCUIT) for name in ("first", "second")}
    cluster.kill(2)
    put_back(cluster, 2, foreign)
    intact = [cluster.node(node)["pid"] for node in (0, 1)]
    for pid in intact:
        os.kill(pid, signal.SIGSTOP)  # So only the stranger answers, and nobody tells it what it is.
    try:
        start(cluster, 2)
        for producer in producers.values():
            producer.append_shots(CIRCUIT.compile_detector_sampler(seed=2).sample(30))
        time.sleep(3)
    finally:
        for pid in intact:
            os.kill(pid, signal.SIGCONT)
    for name, producer in producers.items():
        producer.close(120)
        check(cluster, name, 2)


def test_a_flipped_bit_in_one_etcd_goes_no_further(cluster: Cluster) -> None:
    write(cluster, "long-lived", 1)
    store = disk(cluster, 0) / "control/etcd/member/snap/db"
    wait_until(lambda: b"long-lived" in store.read_bytes())
    cluster.kill(0)
    store.write_bytes(store.read_bytes().replace(b"\nlong-lived", b"\nlong-livee"))
    for node in range(3):
        if node:
            cluster.kill(node)
        cluster.up()
    logs = [(cluster.directory / f"node{node}.log").read_text() for node in range(3)]
    assert "its store is damaged" in logs[0]
    assert [log.count("joined as a learner") for log in logs] == [1, 1, 1], "only node 0 joins again"
    check(cluster, "long-lived", 1)
    cluster.run("stream", "delete", "long-lived")


def test_an_etcd_that_has_lost_a_record_newer_than_its_nodes_copy_is_replaced(cluster: Cluster) -> None:
    marks = [disk(cluster, node) / "control/seamgrid-revision" for node in range(3)]
    for node, mark in enumerate(marks):
        wait_until((disk(cluster, node) / "control/catalog").exists)
        with paused(cluster.node(node)["pid"]):
            mark.unlink(missing_ok=True)
            mark.mkdir()  # The catalog's copy can't be saved, as in the instant before a power loss.
    write(cluster, "the-victim", 1)
    write(cluster, "later", 2)
    store = disk(cluster, 0) / "control/etcd/member/snap/db"
    wait_until(lambda: b"\nlater" in store.read_bytes())
    cluster.down()
    for mark in marks:
        mark.rmdir()
    (key,) = set(re.findall(b"[0-9a-f]/stream/default\nthe-victim", store.read_bytes()))
    flipped = bytes([key[0] ^ 1]) + key[1:]  # It no longer has the catalog's prefix.
    store.write_bytes(store.read_bytes().replace(key, flipped))
    cluster.up()
    cluster.kill(1)
    for _ in range(5):
        check(cluster, "the-victim", 1)
    assert "the-victim" in cluster.run("stream", "list").stdout
    assert "its store is damaged" in (cluster.directory / "node0.log").read_text()


@pytest.mark.parametrize("fault", ["old", "empty"])
def test_recover_brings_back_what_one_disk_holds(
    make_cluster: MakeCluster, tmp_path: Path, fault: str
) -> None:
    cluster = make_cluster(3, "--tls")
    cluster.run("user", "add", "ada", "--out", tmp_path / "ada")
    write(cluster, "early", 1)
    assert "needs no recovery" in cluster.run("recover", "--yes").stdout
    copies = {node: keep_copy(cluster, node) if fault == "old" else None for node in (0, 1)}
    write(cluster, "late", 2)
    cluster.run("user", "revoke", "ada")
    wait_until(lambda: all_serve(cluster))
    ids = {stream["name"]: stream["id"] for stream in cluster.status()["streams"]}
    cluster.down()
    for node, copy in copies.items():
        put_back(cluster, node, copy)

    start(cluster, 0, 1, 2)
    wait_until(lambda: "seamgrid recover" in cluster.node(2)["problem"])
    told = cluster.run("recover").stdout
    assert "late of admin" in told
    assert "Nothing was changed" in told
    assert not all_serve(cluster)
    assert "The cluster serves" in cluster.run("recover", "--yes").stdout

    write(cluster, "after", 3)
    cluster.down()
    cluster.up()
    cluster.kill(2)
    for seed, name in enumerate(["early", "late", "after"], 1):
        check(cluster, name, seed)
    now = {
        stream["name"]: stream["id"] for stream in json.loads(cluster.run("stream", "list", "--json").stdout)
    }
    assert now.pop("after") > max(ids.values())
    assert now == ids
    assert "revoked" in Cluster(tmp_path / "ada").run("stream", "list", check=False).stderr


def test_a_node_that_missed_a_writer_serves_only_once_its_disk_has_the_rounds(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(3, "--tls")
    write(cluster, "early", 1)
    pid = cluster.node(2)["pid"]
    with paused(pid):  # The producer leaves before its handshake with this node has ended.
        write(cluster, "late", 2)
    wait_until(lambda: all_serve(cluster))
    kill(pid)
    cluster.down()
    for node in (0, 1):
        put_back(cluster, node, None)

    start(cluster, 0, 1, 2)
    assert "The cluster serves" in cluster.run("recover", "--yes").stdout
    kept = {"early": 120, "late": 120}
    wait_until(lambda: {each["name"]: each["acknowledged"] for each in cluster.status()["streams"]} == kept)
    check(cluster, "late", 2)


def saved_catalog_names(cluster: Cluster, node: int, name: str) -> bool:
    saved = disk(cluster, node) / "control/catalog"
    return saved.exists() and name.encode() in saved.read_bytes()


def test_recover_keeps_a_stream_that_no_saved_catalog_has(cluster: Cluster) -> None:
    cluster.kill(0)  # So that node 2 must save the rounds.
    write(cluster, "early", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "early"))
    saved = disk(cluster, 2) / "control/catalog"
    before = saved.read_bytes()
    write(cluster, "late", 2)
    cluster.down()
    saved.write_bytes(before)  # As if the node had been killed before it saved the opening.
    for node in (0, 1):
        put_back(cluster, node, None)
    start(cluster, 0, 1, 2)
    assert "The cluster serves" in cluster.run("recover", "--yes").stdout
    check(cluster, "early", 1)
    check(cluster, "late", 2)
    cluster.run("stream", "delete", "late")
    assert "needs no recovery" in cluster.run("recover").stdout


def test_catalogs_that_went_back_without_their_journals_do_not_resume(cluster: Cluster) -> None:
    wait_until(lambda: all((disk(cluster, node) / "control/catalog").exists() for node in range(3)))
    cluster.down()
    for node in range(3):
        shutil.copytree(disk(cluster, node) / "control", cluster.directory / f"control{node}")
    cluster.up()
    write(cluster, "late", 1)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "late") for node in range(3)))
    cluster.down()
    cluster.up()  # Each journal now surely knows how far its catalog had got.
    cluster.down()
    for node in range(3):
        shutil.rmtree(disk(cluster, node) / "control")
        (cluster.directory / f"control{node}").rename(disk(cluster, node) / "control")
    start(cluster, 0, 1, 2)
    wait_until(lambda: "seamgrid recover" in cluster.node(0)["problem"])
    assert "The cluster serves" in cluster.run("recover", "--yes").stdout
    check(cluster, "late", 1)


def test_recover_from_before_a_replacement_needs_no_machine_that_has_left(cluster: Cluster) -> None:
    cluster.kill(1)  # So that node 0 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    copy = keep_copy(cluster, 0)
    cluster.kill(2)
    bring_in(cluster, 3, "replace", 2)
    cluster.down()
    for node in (0, 1, 3):
        put_back(cluster, node, copy if node == 0 else None)
    start(cluster, 1, 3, 0)
    # The same would be seen if node 2 were only down, and node 3 a wiped machine of an old file.
    assert "add --gone 2" in cluster.run("recover", "--yes", check=False).stderr
    assert "Node 3 takes the place of node 2" in cluster.run("recover", "--yes", "--gone", 2).stdout
    assert [node["id"] for node in cluster.status()["nodes"]] == [0, 1, 3]
    cluster.kill(0)
    check(cluster, "stream", 1)


def test_recover_doubts_a_node_that_has_yet_to_miss_its_quorum(cluster: Cluster) -> None:
    cluster.kill(0)  # So that node 2 must save the rounds.
    write(cluster, "stream", 1)
    cluster.kill(1)
    for node in (0, 1):
        put_back(cluster, node, None)
    start(cluster, 0, 1)
    assert "The catalog is to be rebuilt" in cluster.run("recover", "--yes").stdout
    check(cluster, "stream", 1)


def etcd_that(tmp_path: Path, script: str) -> dict[str, str]:
    """An environment whose `etcd` runs `script` first."""
    folder = tmp_path / "bin"
    folder.mkdir(exist_ok=True)
    (folder / "etcd").write_text(f'#!/bin/sh\n{script}\nexec {shutil.which("etcd")} "$@"\n')
    (folder / "etcd").chmod(0o755)
    return {**os.environ, "PATH": f"{folder}:{os.environ['PATH']}"}


def test_a_node_whose_disk_is_full_keeps_its_etcds_data(cluster: Cluster, open_path: Path) -> None:
    full = open_path / "full"
    script = f'[ "$1" != --version ] && [ -e {full} ] && echo "wal: no space left on device" && exit 1'
    write(cluster, "stream", 1)
    cluster.kill(2)
    full.touch()
    log = cluster.directory / "node2.log"
    seen = len(log.read_text())
    with subprocess.Popen(
        [PROGRAM, "up", "--dir", cluster.directory], env=etcd_that(open_path, script)
    ) as up:
        try:
            wait_until(lambda: log.read_text()[seen:].count("etcd ended: wal: no space") >= 3)
        finally:
            up.kill()
    assert "removed member" not in log.read_text()[seen:]
    cluster.kill(0)
    full.unlink()
    write(cluster, "later", 2)


def test_an_older_etcd_restarts_and_names_the_cause_if_it_must_join(
    cluster: Cluster, open_path: Path
) -> None:
    def calling_itself(version: str) -> dict[str, str]:
        (open_path / version).mkdir()
        return etcd_that(open_path / version, f'[ "$1" = --version ] && exec echo etcd Version: {version}')

    older, newer = calling_itself("3.4.0"), calling_itself("3.5.0")
    cluster.down()
    seamgrid("up", "--dir", cluster.directory, env=older)
    # Node 2 never runs the newer one, since etcd refuses the data of a later version.
    for node, etcd in enumerate((newer, newer, older)):
        cluster.kill(node)
        seamgrid("up", "--dir", cluster.directory, env=etcd)
    assert cluster.node(2)["etcd_voter"]

    cluster.kill(2)
    put_back(cluster, 2, None)
    with subprocess.Popen([PROGRAM, "up", "--dir", cluster.directory], env=older) as up:
        wait_until(
            lambda: re.search("its etcd 3.4 can't join the others' etcd 3.5", cluster.node(2)["problem"])
        )
        up.kill()
    assert cluster.node(2)["state"] == "failing"


def test_a_newer_etcd_is_given_no_flag_that_it_has_dropped(tmp_path: Path, open_path: Path) -> None:
    newer = etcd_that(
        open_path,
        """[ "$1" = --version ] && exec echo etcd Version: 3.8.0
        case "$*" in *--experimental-* | *--max-snapshots*) exit 2; esac
        for flag; do shift; [ "${flag#--peer-skip-client-san}" = "$flag" ] && set -- "$@" "$flag"; done""",
    )
    cluster = Cluster(tmp_path / "cluster")
    try:
        seamgrid("up", "--dir", cluster.directory, "--nodes", 1, "--units", 1, "--tls", env=newer)
        assert cluster.node(0)["etcd_voter"]
    finally:
        cluster.destroy()


def test_up_says_why_etcd_cannot_start(tmp_path: Path, open_path: Path) -> None:
    broken = etcd_that(
        open_path, 'printf "fatal error: no memory\\n\\nruntime stack:\\n\\tproc.go:1\\n"; exit 2'
    )
    cluster = Cluster(tmp_path / "cluster")
    try:
        result = seamgrid("up", "--dir", cluster.directory, "--units", 1, env=broken, check=False)
        assert "etcd can't start: fatal error: no memory" in result.stderr
        cluster.down()
        cluster.up()
    finally:
        cluster.destroy()


def first_node_on_a_small_disk(cluster: Cluster, log: TextIO | None = None) -> subprocess.Popen[bytes]:
    script = """
        mv node0 copy && mkdir node0 && mount -t tmpfs -o size=1g none node0 && cp -a copy/. node0 || exit
        exec "$0" node --cluster cluster.toml --id 0 --dir node0 --units 1
    """
    return subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, PROGRAM], cwd=cluster.directory, stdout=log, stderr=log
    )


def fill_disk(cluster: Cluster, first_node: subprocess.Popen[bytes]) -> Path:
    filler = Path(f"/proc/{first_node.pid}/root{disk(cluster, 0)}/filler")
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M"], capture_output=True, check=False)
    return filler


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_a_node_keeps_its_etcds_data_though_etcd_has_no_room_for_its_log(
    cluster: Cluster, open_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.kill(0)
    mute = open_path / "mute"
    monkeypatch.setenv(
        "PATH", etcd_that(open_path, f'[ "$1" != --version ] && [ -e {mute} ] && exit 1')["PATH"]
    )
    log = open_path / "log"
    with log.open("w") as output, first_node_on_a_small_disk(cluster, output) as full:
        try:
            wait_until(lambda: all_serve(cluster))
            filler = fill_disk(cluster, full)
            mute.touch()
            for child in children(full.pid):
                if Path(f"/proc/{child}/comm").read_text() == "etcd\n":
                    kill(child)
            wait_until(lambda: log.read_text().count("etcd ended") >= 3)
            assert "removed member" not in log.read_text()
            cluster.kill(1)
            mute.unlink()
            filler.unlink()
            write(cluster, "later", 2)
        finally:
            full.terminate()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_recover_works_beside_the_full_disk_that_has_the_catalog(cluster: Cluster) -> None:
    cluster.kill(1)  # So that node 0 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    cluster.down()
    for node in (1, 2):
        put_back(cluster, node, None)
    with first_node_on_a_small_disk(cluster) as full:
        try:
            start(cluster, 1, 2)
            wait_until(lambda: "seamgrid recover" in cluster.node(0)["problem"])
            fill_disk(cluster, full)
            assert "The cluster serves" in cluster.run("recover", "--yes", "--timeout_s", 120).stdout
            check(cluster, "stream", 1)
        finally:
            full.terminate()
