"""A program's acknowledged rounds need only its own replicas, whatever noise they name."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from uuid import uuid4

import pytest

import seamgrid
from devices.test_program import LoudMerges, run_shot
from disks.test_catalog_disks import MakeCluster, all_serve, disk, start
from harness import Cluster, wait_until
from program import lattice_surgery


def models(cluster: Cluster, node: int) -> set[str]:
    return {file.name for file in (disk(cluster, node) / "models").iterdir() if len(file.name) == 64}


def test_new_noise_is_on_the_programs_own_replicas_once_it_is_set(make_cluster: MakeCluster) -> None:
    cluster, shot = make_cluster(6, "--replicas", 3, "--units", 1), LoudMerges()
    client = seamgrid.Cluster(cluster.file)
    runs = [client.open_program(f"run{number}", shot.stale) for number in range(4)]
    for number, run in enumerate(runs):
        before = set.union(*(models(cluster, node) for node in range(6)))
        run.set_noise("merge", lattice_surgery.blocks(3, 0.001, 0.1 + number / 100)["merge"])
        own = next(each["replicas"] for each in cluster.status()["streams"] if each["name"] == f"run{number}")
        assert sum(bool(models(cluster, node) - before) for node in own) >= 2


def test_rounds_keep_their_noise_without_its_side_stream(cluster: Cluster) -> None:
    shot = LoudMerges()
    with seamgrid.Cluster(cluster.file) as client:
        with client.open_program("run", shot.renewed) as run:
            shot.append(run, 12)
        del run
        client.delete_stream("run#noise-0")  # As the newest catalog of a restore may have done.
    for node in range(3):
        cluster.kill(node)
        shutil.rmtree(disk(cluster, node))
        cluster.up()
        wait_until(lambda: all_serve(cluster))
    cluster.down()
    cluster.up()
    run = seamgrid.Cluster(cluster.file).open_program("run", shot.stale)
    assert shot.by_merge(run_shot(run, shot.uses[run.position.block :])) == shot.new[:12] + shot.old[12:]


def test_noise_that_every_node_has_lost_keeps_none_from_serving(cluster: Cluster) -> None:
    shot = LoudMerges()
    with seamgrid.Cluster(cluster.file) as client:
        with client.open_program("run", shot.stale) as run:
            own = set.union(*(models(cluster, node) for node in range(3)))
            run.set_noise(shot.renewed)
            shot.append(run, 2)
        del run
        client.delete_stream("run#noise-0")
    cluster.down()
    for node in (0, 1):
        for name in models(cluster, node) - own:
            (disk(cluster, node) / "models" / name).unlink()
    shutil.rmtree(disk(cluster, 2))
    start(cluster, 0, 1, 2)
    wait_until(lambda: all_serve(cluster), 60)
    with pytest.raises(seamgrid.Error, match="which kept it, was deleted"):
        seamgrid.Cluster(cluster.file).open_program("run", shot.stale).read(60)


def test_noise_is_set_without_its_side_streams_replicas(make_cluster: MakeCluster) -> None:
    cluster, shot = make_cluster(7, "--replicas", 3, "--units", 1), LoudMerges()
    client = seamgrid.Cluster(cluster.file)
    for number in range(40):
        client.open_program(f"run{number}", shot.renewed)
        places = {each["name"]: set(each["replicas"]) for each in cluster.status()["streams"]}
        if len(others := places[f"run{number}#noise-0"] - places[f"run{number}"]) >= 2:
            break
    assert len(others) >= 2
    for node in sorted(others)[:2]:
        cluster.kill(node)
    run = client.open_program(f"run{number}", shot.renewed)
    assert shot.by_merge(run_shot(run, shot.uses)) == shot.new


def test_noise_is_set_though_its_side_stream_goes_meanwhile(cluster_file: Path) -> None:
    """A device that was replaced as it opened may still delete a side stream that it had found stale."""
    client, name, shot = seamgrid.Cluster(cluster_file), uuid4().hex, LoudMerges()
    run = client.open_program(name, shot.renewed)
    with ThreadPoolExecutor(1) as rival:
        for step in range(40):
            deletion = rival.submit(client.delete_stream, f"{name}#noise-0")
            time.sleep(step / 2000)  # To meet each stage of the deletion.
            run.set_noise(shot.renewed)
            deletion.result()
            run.set_noise(shot.renewed)
    assert shot.by_merge(run_shot(run, shot.uses)) == shot.new
