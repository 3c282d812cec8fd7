"""A clock and its figures count the rounds that the workload states, and not the model's."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from disks.test_catalog_disks import MakeCluster
from harness import Cluster, release, wait_until
from jobs import Job
from sweep.test_stated_rounds import repetition, staggered
from sweeping import Sweep

RATE, SECONDS = 6100, 2
#: Each with its rounds. The first model has half as many, and the second three times.
SOURCES = {"circuit": (repetition(reset=False), 30), "dem": (staggered(12), 12)}


def sweep_of(folder: Path, key: str) -> Sweep:
    source, rounds = SOURCES[key]
    source.to_file(folder / "file")
    entry = {key: "file", "rounds_per_shot": rounds, "rate": RATE}
    return Sweep(folder, entry, seconds=SECONDS)


def report_of(sweep: Sweep, cluster: Cluster, as_job: bool) -> Any:
    return Job(cluster, sweep).finish() if as_job else sweep.run(cluster, "--plots=false")


@pytest.mark.parametrize("as_job", [False, True], ids=["sweep", "job"])
@pytest.mark.parametrize("key", SOURCES)
def test_a_clock_counts_the_stated_rounds(
    make_cluster: MakeCluster, tmp_path: Path, key: str, as_job: bool
) -> None:
    cluster, rounds = make_cluster(1), SOURCES[key][1]
    report = report_of(sweep_of(tmp_path, key), cluster, as_job)
    (stream,), (point,) = report["by_stream"], report["points"]
    assert stream["rate"] == RATE
    assert stream["due"] == report["due"] == pytest.approx(RATE * SECONDS, abs=rounds)
    assert point["shots"] * rounds <= stream["delivered"] == report["delivered"] == report["acknowledged"]
    assert report["delivered"] <= (point["shots"] + 1) * rounds
    assert report["rounds_per_s"] == pytest.approx(report["delivered"] / report["seconds"])
    assert report["delivered_by_stop"] <= report["delivered"]
    assert max(report["timeline"]["due"], default=0) <= report["due"]


def test_a_job_of_c5f07634_keeps_its_pace_and_its_nodes_get_no_such_job(tmp_path: Path) -> None:
    def old(*words: object) -> str:
        program = release("c5f07634") / ".venv" / "bin" / "seamgrid"
        return subprocess.check_output([program, *map(str, words)], text=True)

    cluster, sweep = Cluster(tmp_path / "cluster"), sweep_of(tmp_path, "circuit")
    try:
        old("up", "--nodes", 1, "--units", 1, "--dir", cluster.directory)
        assert "too old" in cluster.run("submit", sweep.workload, check=False).stderr
        job = old("submit", sweep.workload, "--seconds", 3600, "--cluster", cluster.file).split()[-1]
        old("down", "--dir", cluster.directory)
        cluster.up()

        def shots() -> int:
            return int(json.loads(cluster.run("job", "show", job, "--json").stdout)["points"][0]["shots"])

        before = shots()
        wait_until(lambda: shots() > before)
        cluster.run("job", "cancel", job)
        cluster.run("job", "fetch", job, "--out", sweep.out)
    finally:
        cluster.destroy()
    report = sweep.report()
    assert report["by_stream"][0]["rate"] == 2 * RATE
    assert report["delivered"] >= 30 * report["points"][0]["shots"]
