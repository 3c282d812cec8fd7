"""Jobs that release 0.3.0 began, on nodes that are then upgraded."""

import json
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from disks.test_catalog_disks import MakeCluster
from harness import Cluster, release, wait_until
from sweeping import Sweep

SPLIT = {"distance": 3, "p_bulk": 0.001, "p_seam": 0.01, "rounds_per_shot": 3, "estimator": "splitting"}


def earlier(*words: object) -> str:
    return subprocess.check_output([release("c689fd7a") / "build/seamgrid", *map(str, words)], text=True)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    try:
        earlier("up", "--dir", cluster.directory, "--units", 1)
        yield cluster
    finally:
        cluster.destroy()


def runs_of(cluster: Cluster, job: str) -> dict[str, int]:
    shown = json.loads(cluster.run("job", "show", job, "--json", check=False).stdout or "{}")
    return {point["strong_id"]: point["splitting"]["runs"] for point in shown.get("points", [])}


def wait_for_more_runs(cluster: Cluster, job: str) -> None:
    def has_over(count: int) -> bool:
        return sum(runs_of(cluster, job).values()) > count

    for _ in range(3):
        wait_until(partial(has_over, sum(runs_of(cluster, job).values()) + 30))


def test_no_new_run_of_splitting_is_added_to_an_earlier_estimate(cluster: Cluster, tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, SPLIT, seconds=3600)
    job = earlier("submit", sweep.workload, "--cluster", cluster.file).split()[-1]
    runs = partial(runs_of, cluster, job)

    def stored() -> Any:
        cluster.run("job", "cancel", job)
        cluster.run("job", "fetch", job, "--out", sweep.out)
        return json.loads((sweep.out / "tallies.json").read_text())["points"]

    wait_until(lambda: sum(runs().values()))
    ((old, before),) = runs().items()
    for node in 2, 1, 0:
        cluster.kill(node)
        cluster.up("--only", node)
        wait_for_more_runs(cluster, job)
    wait_for_more_runs(cluster, job)
    first = stored()
    (new,) = first.keys() - {old}
    assert first[old]["split"]["runs"] >= before
    assert [(first[id]["split"]["method"], first[id]["superseded"]) for id in (old, new)] == [
        (1, True),
        (2, False),
    ]

    earlier("job", "extend", job, sweep.workload, "--cluster", cluster.file)
    wait_until(lambda: runs().get(new, 0) > first[new]["split"]["runs"])
    second = stored()
    assert second.keys() == first.keys()
    assert second[old] == first[old]
    assert (second[new]["split"]["method"], second[new]["superseded"]) == (2, False)


@pytest.mark.parametrize("upgraded", [[0], [0, 2]], ids=["a_minority", "a_majority"])
def test_an_earlier_lead_drops_no_runs_that_were_shown(
    cluster: Cluster, tmp_path: Path, upgraded: list[int]
) -> None:
    for node in upgraded:
        cluster.kill(node)
        cluster.up("--only", node)
    sweep = Sweep(tmp_path, SPLIT, seconds=3600)
    job = earlier("submit", sweep.workload, "--cluster", cluster.file).split()[-1]
    wait_for_more_runs(cluster, job)
    shown = runs_of(cluster, job)
    assert sum(shown.values()) > 0
    wait_for_more_runs(cluster, job)  # The last count may be lost.
    cluster.kill(0)  # The first in turn to lead. The next is of the earlier release.
    cluster.run("job", "cancel", job)
    kept = runs_of(cluster, job)
    assert all(kept.get(point, 0) >= runs for point, runs in shown.items()), (shown, kept)


def test_an_earlier_client_gets_todays_splitting_and_its_limit(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1, "--units", 1)

    def end_of(entry: dict[str, object]) -> Any:
        job = earlier("submit", Sweep(tmp_path, entry).workload, "--cluster", cluster.file).split()[-1]
        cluster.run("job", "wait", job, check=False)
        return json.loads(earlier("job", "show", job, "--json", "--cluster", cluster.file))

    entry = {**SPLIT, "max_relative_error": 0.2}
    (point,) = end_of(entry)["points"]
    assert point["splitting"]["runs"] > 0
    assert not point["superseded"]
    assert (
        "splitting takes shots of up to"
        in end_of({**entry, "distance": 9, "rounds_per_shot": 20_000})["failure"]
    )
