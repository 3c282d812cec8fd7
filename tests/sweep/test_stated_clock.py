"""A clock and its figures count the rounds that the workload states, and not the model's."""

from pathlib import Path
from typing import Any

import pytest

from disks.test_catalog_disks import MakeCluster
from harness import Cluster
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
