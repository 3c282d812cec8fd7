"""Sweeps of the built-in circuit with slow and lossy links."""

from pathlib import Path

import pytest

from decode.test_links import links
from harness import Cluster
from jobs import Job
from results.test_analysis_claims import summary_of
from results.test_analysis_identity import write
from results.test_rows_of_releases import fitted, of_sizes, run_by, sweep_of
from seamgrid import Decoder
from sweeping import Sweep

SETTINGS = {"distance": 3, "p_bulk": 0.002, "p_seam": 0.03, "seam": "teleported"}


def test_a_workload_gets_the_links_that_it_names(tmp_path: Path) -> None:
    shots = 20_000
    points = {
        "link_every": [1, 3],
        "p_link_loss": [0, 0.05],
        "rounds_per_shot": [2, 11, 32],
        "max_shots": shots,
    }
    sweep = Sweep(tmp_path, SETTINGS | points, seed=1)
    sweep.run(None, "--plots=false")
    assert len(sweep.stats()) == 12
    for point in sweep.stats():
        keys = (point.json_metadata[key] for key in ("d", "link_every", "p_link_loss", "rounds"))
        circuit = links(*keys, p_bulk=0.002, p_seam=0.03)
        events, flips = circuit.compile_detector_sampler(seed=1).sample(shots, separate_observables=True)
        theirs = (Decoder(circuit).decode_batch(events) != flips).sum()
        assert abs(point.errors - theirs) < 4 * (point.errors + theirs) ** 0.5, point


def test_clocks_and_counts_are_in_the_bulks_rounds(tmp_path: Path, cluster: Cluster) -> None:
    entry = {"link_every": 4, "p_link_loss": 0.05, "rounds_per_shot": 43, "rate": 4300, "max_shots": 50}
    report = Sweep(tmp_path, SETTINGS | entry, seed=1).run(cluster, "--plots=false")
    (stream,) = report["by_stream"]
    assert (report["wrong"], stream["rate"], report["delivered"]) == (0, 4300, 50 * 43)
    (point,) = report["points"]
    assert 1 - 2 * point["per_shot"] == pytest.approx((1 - 2 * point["per_round"]) ** 43)


def test_a_sweep_of_the_loss_has_one_threshold_though_its_rows_have_two_names(tmp_path: Path) -> None:
    points = {
        "distance": [3, 5, 7],
        "p_link_loss": [0, 0.2, 0.25, 0.3, 0.35, 0.4, 0.45],
        "rounds_per_shot": "2d",
    }
    sweep = Sweep(tmp_path, SETTINGS | points | {"p_seam": 0.07, "max_shots": 10_000}, seed=1)
    sweep.run(None, "--plots=false")
    assert {row.decoder for row in sweep.stats()} == {"seamgrid-correlated-2", "seamgrid-correlated-8"}
    (threshold,) = summary_of(sweep.out)["thresholds"]
    assert 0.2 < threshold["low"] < threshold["high"] < 0.45


def test_a_job_sweeps_both_and_finds_a_higher_threshold_on_slower_links(
    tmp_path: Path, cluster: Cluster
) -> None:
    losses = [0.1, 0.17, 0.24, 0.31, 0.38, 0.45, 0.52]
    points = {"distance": [4, 6, 8], "link_every": [1, 2], "p_link_loss": losses, "rounds_per_shot": "2d"}
    sweep = Sweep(tmp_path, SETTINGS | points | {"p_bulk": 0.001, "p_seam": 0.07, "max_shots": 5000}, seed=1)
    assert Job(cluster, sweep).finish()["wrong"] == 0
    quick, slow = summary_of(sweep.out)["thresholds"]
    assert 0.1 < quick["value"] < slow["value"] < 0.52


def test_endless_shots_on_slow_links_are_refused(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, SETTINGS | {"link_every": 2, "rounds_per_shot": 0, "rate": 100}, seconds=1)
    with pytest.raises(AssertionError, match="can't be 0 with slow links"):
        sweep.run(None)


def test_a_rerun_supersedes_the_last_releases_rows(tmp_path: Path) -> None:
    sweep = sweep_of(tmp_path, links(3, 3, 0.1))
    old = run_by("c5f07634", sweep)
    sweep.run(None, "--plots=false")
    assert {row.decoder: row.shots for row in sweep.stats()} == {
        f"{old.decoder}-{old.strong_id:.6}": 300,
        "seamgrid-correlated-8": 300,
    }


def test_the_last_releases_rows_share_no_curve_with_todays(tmp_path: Path) -> None:
    circuits = {3: links(3, 1, 0, p_seam=0.05), 5: links(5, 1, 0.05, p_seam=0.05)}
    today = of_sizes(tmp_path / "today", circuits)
    today.run(None, "--plots=false", "--seed", 1)
    assert fitted(today.out) == fitted(write(tmp_path / "today.csv", today.stats())) == [[3, 5]]
    old = run_by("c5f07634", of_sizes(tmp_path / "old", {3: links(3, 1, 0.05, p_seam=0.05)}))
    (new,) = (row for row in today.stats() if row.json_metadata["d"] == 5)
    assert fitted(write(tmp_path / "both.csv", [old, new])) == []
