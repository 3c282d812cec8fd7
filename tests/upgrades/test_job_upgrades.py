"""Jobs that release 0.3.0 began, on nodes that are then upgraded."""

import json
from functools import partial
from pathlib import Path
from typing import Any

from harness import MakeReleasesCluster, ReleasesCluster, wait_until
from sweeping import Sweep

SPLIT = {"distance": 3, "p_bulk": 0.001, "p_seam": 0.01, "rounds_per_shot": 3, "estimator": "splitting"}


def runs_of(cluster: ReleasesCluster, job: str, is_old: bool = False) -> dict[str, int]:
    run = cluster.old_run if is_old else cluster.run
    shown = json.loads(run("job", "show", job, "--json", check=False).stdout or "{}")
    return {point["strong_id"]: point["splitting"]["runs"] for point in shown.get("points", [])}


def wait_for_more_runs(cluster: ReleasesCluster, job: str) -> None:
    def has_over(count: int) -> bool:
        return sum(runs_of(cluster, job).values()) > count

    for _ in range(3):
        wait_until(partial(has_over, sum(runs_of(cluster, job).values()) + 30))


def test_no_new_run_of_splitting_is_added_to_an_earlier_estimate(
    releases_cluster: MakeReleasesCluster, tmp_path: Path
) -> None:
    cluster = releases_cluster("c689fd7a", 3)
    sweep = Sweep(tmp_path, SPLIT, seconds=3600)
    job = cluster.old_run("submit", sweep.workload).stdout.split()[-1]
    runs = partial(runs_of, cluster, job)

    def stored() -> Any:
        cluster.run("job", "cancel", job)
        cluster.run("job", "fetch", job, "--out", sweep.out)
        return json.loads((sweep.out / "tallies.json").read_text())["points"]

    wait_until(lambda: sum(runs(is_old=True).values()))
    ((old, before),) = runs(is_old=True).items()
    wait_until(lambda: runs(is_old=True)[old] > before + 30)  # The last count may be lost.
    cluster.upgrade()
    wait_for_more_runs(cluster, job)
    first = stored()
    (new,) = first.keys() - {old}
    assert first[old]["split"]["runs"] >= before
    assert [(first[id]["split"]["method"], first[id]["superseded"]) for id in (old, new)] == [
        (1, True),
        (2, False),
    ]

    # The earlier plan lacks what would give its successor the id of a new submission.
    cluster.run("job", "extend", job, sweep.workload)
    wait_until(lambda: any(count for point, count in runs().items() if point not in first))
    second = stored()
    (third,) = second.keys() - first.keys()
    assert [second[id]["split"] for id in (old, new)] == [first[id]["split"] for id in (old, new)]
    assert (second[third]["split"]["method"], second[third]["superseded"]) == (2, False)


def test_a_run_that_the_earlier_release_queued_adds_to_the_same_successor(
    releases_cluster: MakeReleasesCluster, tmp_path: Path
) -> None:
    cluster, sweep = releases_cluster("c689fd7a"), Sweep(tmp_path, SPLIT, seconds=20)
    job = cluster.old_run("submit", sweep.workload).stdout.split()[-1]
    cluster.old_run("job", "extend", job, sweep.workload)
    cluster.upgrade()
    cluster.run("job", "wait", job)
    cluster.run("job", "fetch", job, "--out", sweep.out)
    points = json.loads((sweep.out / "tallies.json").read_text())["points"].values()
    (successor,) = (point for point in points if point["split"]["method"] == 2)
    assert (successor["superseded"], successor["split"]["runs"] > 0) == (False, True)


def test_an_earlier_releases_plan_gets_todays_limit(
    releases_cluster: MakeReleasesCluster, tmp_path: Path
) -> None:
    cluster = releases_cluster("c689fd7a")
    entry = {**SPLIT, "max_relative_error": 0.2, "distance": 9, "rounds_per_shot": 20_000}
    job = cluster.old_run("submit", Sweep(tmp_path, entry).workload).stdout.split()[-1]
    cluster.upgrade()
    cluster.run("job", "wait", job, check=False)
    shown = json.loads(cluster.run("job", "show", job, "--json").stdout)
    assert "splitting takes shots of up to" in shown["failure"]
