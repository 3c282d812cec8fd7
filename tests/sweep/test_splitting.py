"""Rates that are estimated by splitting, against Stim's samples, exact sums and the sweep's own counts."""

import json
import math
import os
import shutil
import signal
from pathlib import Path
from typing import Any

import pytest

from few_faults import four_trusted_links, one_failing_pair
from harness import Cluster, seamgrid, wait_until
from jobs import Job, leads
from noisy_circuits import noisy_idling
from seamgrid import Decoder
from seamgrid.circuits import modular_memory
from sweeping import Sweep

SPLIT = {"estimator": "splitting", "max_relative_error": 0.1}
QUIET = {"distance": 3, "p_bulk": 1e-5, "p_seam": 1e-4, "rounds_per_shot": 3}


def repetition_code(distance: int, chance: float) -> str:
    links = ["D0 L0", *(f"D{i} D{i + 1}" for i in range(distance - 2)), f"D{distance - 2}"]
    return "".join(f"error({chance}) {link}\n" for link in links)


def majority_fails(distance: int, chance: float) -> float:
    counts = range(distance // 2 + 1, distance + 1)
    return sum(math.comb(distance, k) * chance**k * (1 - chance) ** (distance - k) for k in counts)


def analyze(*results: Path) -> Any:
    return json.loads(seamgrid("analyze", *results, "--json", "--out", results[0].parent / "fits").stdout)


CIRCUITS = {
    "windows": lambda: modular_memory(distance=3, rounds=40, p_bulk=0.0002, p_seam=0.002),
    "exclusive": lambda: noisy_idling(3, "PAULI_CHANNEL_1(0.002, 0.001, 0.004)"),
    "erasure": lambda: noisy_idling(3, "HERALDED_ERASE(0.02)"),
    "frequent": lambda: noisy_idling(3, "PAULI_CHANNEL_1(0.002, 0.001, 0.7)"),
}


@pytest.mark.parametrize("name", CIRCUITS)
def test_it_agrees_with_stims_own_shots(name: str, tmp_path: Path) -> None:
    circuit, shots = CIRCUITS[name](), 1_000_000
    circuit.to_file(tmp_path / "own.stim")
    sweep = Sweep(tmp_path, {"circuit": "own.stim", **SPLIT, "max_relative_error": 0.03}, seed=1)
    (point,) = sweep.run(None)["points"]
    events, flips = circuit.compile_detector_sampler(seed=1).sample(
        shots, separate_observables=True, bit_packed=True
    )
    decoder = Decoder.from_stim_circuit(circuit, enable_correlations=True)
    errors = (decoder.decode_batch(events, bit_packed_shots=True) != flips).sum()
    assert 300 < errors < 6000  # Fewer would say little, and more would need no heat.
    assert point["per_shot"] == pytest.approx(errors / shots, rel=4.5 * math.hypot(0.03, errors**-0.5))


@pytest.mark.parametrize("case", ["pair", "trusted"])
def test_it_finds_the_few_faults_that_defeat_a_rule(case: str, tmp_path: Path) -> None:
    noise, model, chance = one_failing_pair(1e-9, 0) if case == "pair" else four_trusted_links()
    noise.to_file(tmp_path / "noise.stim"), model.to_file(tmp_path / "model.dem")
    sweep = Sweep(tmp_path, {"circuit": "noise.stim", "decoder_dem": "model.dem", **SPLIT}, seed=1)
    (point,) = sweep.run(None, "--plots=false")["points"]
    assert point["per_shot"] / chance == pytest.approx(1, abs=0.3)


def test_estimates_are_marked_and_are_no_rows(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**QUIET, **SPLIT}, {**QUIET, "max_shots": 1000}, seed=1)
    points = {point["estimator"]: point for point in sweep.run(None)["points"]}
    estimate, (row,) = points["splitting"], sweep.stats()
    assert (row.strong_id, row.shots) == (points["counting"]["strong_id"], 1000)
    assert (estimate["shots"], estimate["errors"]) == (0, 0)
    assert 0 < estimate["per_round_low"] < estimate["per_round"] < estimate["per_round_high"] < 1e-6
    assert f"~{estimate['per_round']:.2e}" in sweep.printed
    assert f"~{estimate['per_round']:.2e}" in seamgrid("analyze", sweep.out).stdout
    assert json.loads((sweep.out / "tallies.json").read_text())["version"] == 4


def test_a_seed_gives_one_estimate_on_any_cores(tmp_path: Path) -> None:
    def estimate(name: str, cores: set[int]) -> float:
        sweep = Sweep(tmp_path / name, {**QUIET, **SPLIT, "max_relative_error": 0.03}, seed=3)
        seamgrid(
            "sweep", sweep.workload, "--out", sweep.out, preexec_fn=lambda: os.sched_setaffinity(0, cores)
        )
        return float(sweep.report()["points"][0]["per_round_high"])

    cores = os.sched_getaffinity(0)
    assert estimate("one", {min(cores)}) == estimate("all", cores)


def test_a_killed_sweep_keeps_its_runs(tmp_path: Path) -> None:
    def runs() -> int:
        file = sweep.out / "tallies.json"
        points = json.loads(file.read_text())["points"] if file.exists() else {}
        return sum(point["split"]["runs"] for point in points.values() if "split" in point)

    sweep = Sweep(tmp_path, {**QUIET, "estimator": "splitting"}, seconds=600, seed=1)
    with sweep.start(None) as process:
        try:
            wait_until(lambda: runs() >= 50)
        finally:
            process.send_signal(signal.SIGKILL)
    saved = runs()
    report = Sweep(tmp_path, {**QUIET, **SPLIT, "max_relative_error": 0.2}).run(None)
    assert (report["splitting"]["runs"], report["points"][0]["splitting"]["runs"]) == (0, saved)
    Sweep(tmp_path, {**QUIET, "max_shots": 10}).run(None)
    assert runs() == saved


def test_a_job_gives_a_sweeps_estimate_though_its_lead_is_killed(cluster: Cluster, tmp_path: Path) -> None:
    def estimate(report: Any) -> tuple[float, float, int]:
        (point,) = report["points"]
        return point["per_round"], point["per_round_high"], point["splitting"]["runs"]

    entry = {**QUIET, **SPLIT, "max_relative_error": 0.004}
    job = Job(cluster, Sweep(tmp_path / "job", entry, seed=4))
    wait_until(lambda: estimate(job.show())[2] > 0)
    lead = next(node["id"] for node in cluster.status()["nodes"] if leads(cluster, node["id"]))
    cluster.kill(lead)
    finished = estimate(job.finish())
    sweep = Sweep(tmp_path / "sweep", entry, seed=4)
    assert finished == estimate(sweep.run(None, "--plots=false"))
    assert job.sweep.stats() == []

    further = Sweep(tmp_path / "sweep", {**entry, "max_relative_error": 0.0038}, seed=4)
    cluster.run("job", "extend", job.id, further.workload)
    assert finished != estimate(job.finish()) == estimate(further.run(None, "--plots=false"))


def test_too_few_runs_give_no_figure(tmp_path: Path) -> None:
    slow = {**QUIET, "distance": 11, "rounds_per_shot": 200, **SPLIT}
    sweep = Sweep(tmp_path, slow, seconds=0.2)
    (point,) = sweep.run(None)["points"]
    assert (point["flag"], point["per_shot"], point["per_round"]) == ("too few runs", None, None)
    assert analyze(sweep.out)["points"][0]["per_shot"] is None


def test_the_distance_for_a_rate_is_measured_and_directories_pool(tmp_path: Path) -> None:
    for distance in (3, 7, 9):
        (tmp_path / f"d={distance}.dem").write_text(repetition_code(distance, 0.001))
    streams = (
        {"dem": "../d=3.dem", "metadata": "auto", "max_relative_error": 0.25},
        {"dem": "../d=[79].dem", "metadata": "auto", **SPLIT},
    )
    first, second = (Sweep(tmp_path / str(seed), *streams, seed=seed) for seed in (1, 2))
    first.run(None), second.run(None)
    assert [row.errors for row in first.stats()] == [16]
    alone, pooled = analyze(first.out), analyze(first.out, second.out)
    (fit,) = pooled["suppression"]
    needed = fit["needed_distances"][-1]
    near, far = (math.log(majority_fails(distance, 0.001)) for distance in (7, 9))
    assert fit["uses_estimates"]
    assert needed["measured"]
    assert needed["value"] == pytest.approx(7 + 2 * (near - math.log(1e-12)) / (near - far), abs=0.3)
    widths = [(rate := each["points"][-1]["per_shot"])["high"] / rate["low"] for each in (pooled, alone)]
    assert len(pooled["points"]) == 3
    assert widths[0] < widths[1]
    shutil.copytree(first.out, tmp_path / "copy")
    assert "share noise" in seamgrid("analyze", first.out, tmp_path / "copy", check=False).stderr


@pytest.mark.parametrize(
    ("keys", "complaint"),
    [
        ({"rate": 100}, "`rate` can't go with splitting"),
        ({"max_errors": 100}, "stop it by `max_relative_error`"),
        ({"rounds_per_shot": 0}, "splitting needs shots that end"),
        ({"max_relative_error": 10}, "max_relative_error"),
        ({"estimator": "guess"}, 'expected "counting" or "splitting"'),
    ],
)
def test_what_cant_be_split_is_refused(keys: dict[str, object], complaint: str, tmp_path: Path) -> None:
    result = seamgrid("sweep", Sweep(tmp_path, {**QUIET, **SPLIT, **keys}).workload, "--check", check=False)
    assert result.returncode == 1
    assert complaint in result.stderr


def test_a_second_check_splits_nothing_again(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    sweep = Sweep(tmp_path, {**QUIET, **SPLIT})
    said = seamgrid("sweep", sweep.workload, "--check").stderr
    (figure,) = tmp_path.glob("seamgrid/models/*.figure")
    inode = figure.stat().st_ino
    assert seamgrid("sweep", sweep.workload, "--check").stderr.splitlines()[-3:] == said.splitlines()[-3:]
    assert figure.stat().st_ino == inode
    figure.write_bytes(b"\xc1 damaged")
    assert " s  basis=Z" in seamgrid("sweep", sweep.workload, "--check").stderr


def test_check_gives_times_and_names_a_point_that_would_never_end(tmp_path: Path) -> None:
    (tmp_path / "quiet.dem").write_text(repetition_code(15, 1e-4))
    (tmp_path / "noisy.dem").write_text(repetition_code(3, 0.1))
    sweep = Sweep(tmp_path, {"dem": "*.dem", "max_errors": 100}, {**QUIET, **SPLIT})
    said = seamgrid("sweep", sweep.workload, "--check").stderr
    for words in ("never  file=quiet.dem", " s  file=noisy.dem", " s  basis=Z", "1 point would not end"):
        assert words in said
