"""Jobs of c5f07634 whose models now have version 8, on nodes that are then upgraded."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from decode.test_bundles import stretches
from decode.test_links import links
from harness import Cluster, release, wait_until
from results.test_rows_of_releases import run_release
from sweeping import Sweep


def earlier(*words: object) -> str:
    environment = {key: value for key, value in os.environ.items() if key != "SEAMGRID_PYTHON"}
    program = release("c5f07634") / "build/seamgrid"
    return subprocess.check_output([program, *map(str, words)], text=True, env=environment)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    try:
        earlier("up", "--dir", cluster.directory, "--units", 1)
        yield cluster
    finally:
        cluster.destroy()


def counts(sweep: Sweep) -> list[tuple[str, str, int, int]]:
    return sorted((row.strong_id, row.decoder, row.shots, row.errors) for row in sweep.stats())


def shots_of(cluster: Cluster, job: str) -> int:
    shown = json.loads(cluster.run("job", "show", job, "--json", check=False).stdout or "{}")
    return sum(point["shots"] for point in shown.get("points", []))


def test_a_job_keeps_its_rule_and_an_extension_counts_apart(cluster: Cluster, tmp_path: Path) -> None:
    shots = 150
    lossy, dead = ({"circuit": name, "max_shots": shots} for name in ("lossy.stim", "dead.stim"))
    links(3, 1, 0.2).to_file(tmp_path / "lossy.stim")
    stretches().to_file(tmp_path / "dead.stim")
    sweep = Sweep(tmp_path, lossy | {"rate": 130}, dead | {"rate": 800}, seed=1)
    job = earlier("submit", sweep.workload, "--cluster", cluster.file).split()[-1]

    def fetched() -> list[tuple[str, str, int, int]]:
        cluster.run("job", "wait", job)
        cluster.run("job", "fetch", job, "--out", sweep.out)
        return counts(sweep)

    for node in 2, 1, 0:
        wanted = min(shots_of(cluster, job) + 1, 2 * shots)
        wait_until(lambda wanted=wanted: shots_of(cluster, job) >= wanted)
        cluster.kill(node)
        cluster.up("--only", node)
    upgraded = fetched()

    calm = Sweep(tmp_path, lossy | {"logged": True}, dead | {"logged": True}, seed=1)
    calm.out = tmp_path / "calm"
    run_release("c5f07634", calm)
    assert upgraded == counts(calm)

    wait_until(lambda: cluster.status()["cluster_version"] >= 6)
    cluster.run("job", "extend", job, calm.workload)
    rows = fetched()
    kept = [(id, f"{decoder}-{id:.6}", shots, errors) for id, decoder, _, errors in upgraded]
    assert set(kept) < set(rows)
    assert [row[1:3] for row in rows if row not in kept] == [("seamgrid-correlated-8", shots)] * 2
