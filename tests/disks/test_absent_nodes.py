"""A node that is silent may still hold the truth, and one that has left counts for nothing."""

import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
import stim

import seamgrid as sg
from disks.test_catalog_disks import (
    CIRCUIT,
    MakeCluster,
    all_serve,
    check,
    disk,
    keep_copy,
    put_back,
    roll_back,
    saved_catalog_names,
    start,
    write,
)
from harness import PROGRAM, Cluster, bring_in, free_address, kill, wait_until


def replicas(cluster: Cluster, name: str) -> list[int]:
    return next(stream["replicas"] for stream in cluster.status()["streams"] if stream["name"] == name)


def voters(cluster: Cluster) -> list[int]:
    return [node["id"] for node in cluster.status()["nodes"] if node["etcd_voter"]]


def settle(cluster: Cluster) -> None:
    wait_until(lambda: all(node["safe_to_stop"] for node in cluster.status()["nodes"]))


@pytest.mark.parametrize(
    ("flags", "count", "refusal"),
    [
        (["--replicas", 5], 5, "may be going on with the catalog by themselves"),
        ([], 7, "only 3 of the 7 nodes answer"),
    ],
    ids=["five", "seven"],
)
def test_recover_starts_no_catalog_beside_silent_voters(
    make_cluster: MakeCluster, flags: list[object], count: int, refusal: str
) -> None:
    cluster = make_cluster(7, "--units", 1, *flags)
    wait_until(lambda: len(voters(cluster)) == count)
    write(cluster, "stream", 1)
    pids = [cluster.node(node)["pid"] for node in voters(cluster)[: count // 2 + 1]]
    for pid in pids:
        kill(pid)
    wait_until(lambda: not any(node["state"] == "serving" for node in cluster.status()["nodes"]))
    refused = cluster.run("recover", "--yes", "--timeout_s", 20, check=False)
    assert refusal in refused.stderr
    cluster.up("--units", 1)
    check(cluster, "stream", 1)


def test_an_old_etcd_folder_alone_hides_no_stream(cluster: Cluster) -> None:
    write(cluster, "early", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "early"))
    cluster.down()
    old = shutil.copytree(disk(cluster, 0) / "control/etcd", cluster.directory / "old")
    start(cluster, 0, 1)
    write(cluster, "late", 2)
    wait_until(lambda: saved_catalog_names(cluster, 0, "late"))
    cluster.down()
    shutil.rmtree(disk(cluster, 0) / "control/etcd")
    old.rename(disk(cluster, 0) / "control/etcd")
    start(cluster, 0, 2)
    wait_until(lambda: "node 0 has old or damaged data" in cluster.node(2)["problem"])
    cluster.up()
    check(cluster, "late", 2)


def test_recover_recalls_a_machine_that_was_replaced_while_away(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(5, "--replicas", 3)
    cluster.down()
    cluster.file.write_text(
        re.sub(r"(seal_after_s = .*)", r"\1\nreplace_after_s = 3", cluster.file.read_text())
    )
    cluster.up()
    write(cluster, "stream", 1)
    away, other, _ = replicas(cluster, "stream")
    wait_until(lambda: saved_catalog_names(cluster, away, "stream"))
    settle(cluster)
    time.sleep(2)  # Its last write grows older than a disk's stamps can miss.
    cluster.kill(away)
    wait_until(lambda: away not in replicas(cluster, "stream"))
    lost = replicas(cluster, "stream")
    assert other in lost
    cluster.down()
    for node in lost:
        put_back(cluster, node, None)
    start(cluster, *range(5))
    cluster.run("recover", "--yes")
    check(cluster, "stream", 1)


def test_old_disks_with_credentials_hear_the_machines_added_since(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(3, "--tls")
    write(cluster, "early", 1)
    copies = {node: keep_copy(cluster, node) for node in range(3)}
    for node in (3, 4):
        bring_in(cluster, node, "add")
    write(cluster, "late", 2)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "late") for node in (3, 4)))
    settle(cluster)
    cluster.down()
    for node, copy in copies.items():
        put_back(cluster, node, copy)
    start(cluster, 3, 4, 0, 1, 2)
    wait_until(lambda: "seamgrid recover" in cluster.node(0)["problem"])
    cluster.run("recover", "--yes")
    check(cluster, "early", 1)
    check(cluster, "late", 2)


def test_a_majority_with_credentials_resumes_though_one_missed_a_replacement(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(5, "--tls")
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    replaced = cluster.node(4)["pid"]
    cluster.kill(0)
    bring_in(cluster, 5, "replace", 4)
    kill(replaced)
    wait_until(lambda: voters(cluster) == [1, 2, 3, 5])
    cluster.down()
    start(cluster, 1, 5, 0)
    wait_until(lambda: cluster.node(0)["state"] == "serving")
    check(cluster, "stream", 1)


def return_with_more(cluster: Cluster) -> None:
    """The cluster is recovered from a backup, and node 2 then returns with the only copy of "stream"."""
    backup = keep_copy(cluster, 0)
    cluster.kill(1)  # So that node 2 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: any(len(file.name) == 64 for file in (disk(cluster, 2) / "models").iterdir()))
    cluster.down()
    put_back(cluster, 0, backup)
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    start(cluster, 2)


def test_a_stream_that_awaits_recovery_keeps_its_model(cluster: Cluster) -> None:
    return_with_more(cluster)
    (model,) = (disk(cluster, 2) / "models").iterdir()
    unused = model.with_name(64 * "0")
    unused.hardlink_to(model)
    wait_until(lambda: not unused.exists())
    cluster.run("recover", "--yes", "--timeout_s", 120)
    check(cluster, "stream", 1)


def test_recover_names_a_stream_before_it_accepts_its_loss(cluster: Cluster) -> None:
    return_with_more(cluster)
    wait_until(lambda: all_serve(cluster) and "needs no recovery" not in cluster.run("recover").stdout)

    def has_resumed() -> bool:
        return bool(cluster.status()["streams"]) and all_serve(cluster)

    words = [PROGRAM, "recover", "--yes", "--cluster", cluster.file]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as recover:
        while recover.poll() is None:  # In short steps, to end it just after the stream has resumed.
            time.sleep(0.05)
            recover.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            recover.send_signal(signal.SIGKILL if has_resumed() else signal.SIGCONT)
        assert "  stream of default" in recover.communicate()[0]


def test_a_removed_machine_acknowledges_nothing_once_its_id_is_used_again(cluster: Cluster) -> None:
    write(cluster, "earlier", 1)
    old_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    cluster.kill(1)
    former = disk(cluster, 1).rename(cluster.directory / "former")
    bring_in(cluster, 3, "replace", 1)
    stand_in = cluster.node(3)["pid"]
    bring_in(cluster, 1, "replace", 3)
    kill(stand_in)
    with ExitStack() as stack:
        words = [PROGRAM, "node", "--cluster", old_file, "--id", "1", "--dir", former, "--units", "1"]
        log = cluster.directory / "former.log"
        stack.callback(
            stack.enter_context(subprocess.Popen(words, stderr=stack.enter_context(log.open("w")))).kill
        )
        # Until it has heard the catalog, it knows no stream that it could acknowledge.
        wait_until(
            lambda: all(said in log.read_text() for said in ("cluster knows node 1 at", "node 1 serves"))
        )
        producer = sg.Cluster(old_file).open_producer("run", CIRCUIT)
        shots = CIRCUIT.compile_detector_sampler(seed=2).sample(30)
        producer.append_shots(shots[:10])
        producer.flush(120)
        for node in (1, 2):
            cluster.kill(node)
        producer.append_shots(shots[10:])
        with pytest.raises(TimeoutError):
            producer.flush(5)
    cluster.up()
    producer.close(120)
    check(cluster, "run", 2)


def test_streams_open_beside_a_removed_node_that_still_runs(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(4)
    client = sg.Cluster(cluster.file)
    client.open_producer("before", CIRCUIT).close()
    removed = cluster.node(1)["pid"]
    cluster.run("machine", "remove", 1)
    try:
        for number in range(24):  # Each has a model of its own, and models prefer each node in turn.
            model = stim.DetectorErrorModel(f"error({0.1 + number / 1000}) D0 L0")
            client.open_producer(f"point {number}", model).close()
    finally:
        kill(removed)
    assert len(cluster.status()["streams"]) == 25


def test_recover_counts_the_silent_machines_that_old_disks_never_knew(cluster: Cluster) -> None:
    write(cluster, "stream", 1)
    copies = {node: keep_copy(cluster, node) for node in (0, 1)}
    for node in (3, 4):
        bring_in(cluster, node, "add")
    cluster.down()
    for node, copy in copies.items():
        put_back(cluster, node, copy)
    start(cluster, 0, 1)
    assert (
        "only 2 of the 5 nodes answer"
        in cluster.run("recover", "--yes", "--timeout_s", 20, check=False).stderr
    )


def test_recover_works_after_the_administrators_certificate_was_renewed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(3, "--tls")
    cluster.run("credentials", "--renew_admin")
    cluster.kill(1)  # So that node 0 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "stream"))
    cluster.down()
    with ExitStack() as stack:
        for node in (1, 2):
            put_back(cluster, node, None)
        for node in range(3):
            words = [
                PROGRAM,
                "node",
                "--cluster",
                cluster.file,
                "--id",
                str(node),
                "--dir",
                disk(cluster, node),
            ]
            stack.callback(stack.enter_context(subprocess.Popen([*words, "--units", "1"])).terminate)

        def would_rebuild_from_all() -> bool:
            plan = cluster.run("recover", check=False).stdout
            return "is to be rebuilt" in plan and "No answer from" not in plan

        wait_until(would_rebuild_from_all)
        cluster.run("recover", "--yes")
        check(cluster, "stream", 1)


@pytest.mark.parametrize("is_restarting", [False, True])
def test_an_absent_node_keeps_its_streams_through_the_recovery_of_a_fork(
    cluster: Cluster, is_restarting: bool
) -> None:
    cluster.down()
    copies = [shutil.copytree(disk(cluster, node), cluster.directory / f"copy{node}") for node in (0, 1)]
    cluster.up()
    write(cluster, "stream", 1)
    for node in (0, 1):  # So that node 2 must hold the rounds.
        wait_until(lambda: all_serve(cluster) and cluster.node(2)["safe_to_stop"])
        cluster.kill(node)
        check(cluster, "stream", 1)
        cluster.up()
    cluster.down()
    for node, copy in enumerate(copies):
        roll_back(cluster, node, copy)
    start(cluster, 0, 1)  # Nobody knows that these are old.
    wait_until(lambda: cluster.node(0)["state"] == cluster.node(1)["state"] == "serving")
    for limit in range(12):  # The fork's revisions pass the stream's id.
        cluster.run("user", "limit", "ada", "--streams", 100 + limit)
    cluster.run("user", "limit", "last", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 0, "last"))
    cluster.down()
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    start(cluster, 2)
    wait_until(lambda: saved_catalog_names(cluster, 2, "last"))
    if is_restarting:  # It restarts to take that catalog, and is silent meanwhile.
        cluster.kill(2)
        assert "No answer from node 2" in cluster.run("recover", "--yes").stdout
        start(cluster, 2)
    wait_until(lambda: all_serve(cluster))
    cluster.run("recover", "--yes")
    assert [stream["name"] for stream in cluster.status()["streams"]] == ["stream"]
    check(cluster, "stream", 1)


def test_an_absent_node_shuts_out_a_certificate_that_a_recovery_revived(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    def is_admitted(folder: str) -> bool:
        return Cluster(tmp_path / folder).run("stream", "list", check=False).returncode == 0

    cluster = make_cluster(3, "--tls")
    cluster.run("user", "add", "ada", "--out", tmp_path / "leaked")
    wait_until(lambda: saved_catalog_names(cluster, 0, "ada"))
    copy = keep_copy(cluster, 0)
    cluster.run("user", "add", "ada", "--renew", "--out", tmp_path / "new")
    cluster.run("user", "limit", "last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "last"))
    cluster.down()
    put_back(cluster, 0, copy)
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    assert is_admitted("leaked"), "no disk that runs knows better"
    start(cluster, 2)
    wait_until(lambda: is_admitted("new") and not is_admitted("leaked"))


def test_a_release_that_moves_no_mark_makes_no_etcd_old(cluster: Cluster) -> None:
    write(cluster, "early", 1)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "early") for node in range(3)))
    cluster.down()
    marks = {file: file.read_bytes() for file in cluster.directory.glob("node*/control/**/seamgrid-revision")}
    assert marks
    cluster.up()
    write(cluster, "late", 2)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "late") for node in range(3)))
    cluster.down()
    for file, content in marks.items():
        file.write_bytes(content)
    cluster.up()
    check(cluster, "late", 2)


def test_a_disk_of_a_cluster_at_other_addresses_is_set_aside(cluster: Cluster, tmp_path: Path) -> None:
    other = Cluster(tmp_path / "other")
    other.directory.mkdir()
    other.file.write_text(re.sub(r"127\.[\d.]+:\d+", lambda _: free_address(), cluster.file.read_text()))
    try:
        other.up()
        wait_until(lambda: (disk(other, 2) / "control/catalog").exists())
        other.down()
        cluster.kill(2)
        put_back(cluster, 2, disk(other, 2))
    finally:
        other.destroy()
    cluster.up()
    assert len(list((disk(cluster, 2) / "control").glob("aside-*"))) == 1


def test_a_machine_that_never_came_is_taken_out_again(cluster: Cluster) -> None:
    cluster.kill(1)
    words = ["machine", "replace", "1", "--id", "3", "--address", free_address()]
    # The limit that ends its wait for the machine also holds for each change to the catalog.
    for undo in ([*words, "--timeout_s", 15], ["machine", "remove", 3, "--timeout_s", 60]):
        with subprocess.Popen([PROGRAM, *words, "--cluster", cluster.file]) as interrupted:
            wait_until(lambda: "id = 3\n" in cluster.file.read_text())
            interrupted.kill()
        cluster.run(*undo, check=False)
        assert [node["id"] for node in cluster.status()["nodes"]] == [0, 1, 2]


def test_replace_returns_with_all_voters_and_can_be_run_again(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(5, "--units", 1)
    replaced = cluster.node(4)["pid"]
    bring_in(cluster, 5, "replace", 4)
    try:
        assert voters(cluster) == [0, 1, 2, 3, 5]
    finally:
        kill(replaced)
    cluster.run("machine", "replace", 4, "--id", 5, "--address", cluster.node(5)["address"])
