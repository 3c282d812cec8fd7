"""Rows that two releases count alike are added up, and all others stay apart."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
import sinter
import stim

from floquet import floquet
from harness import release
from sweeping import Sweep


def bursts() -> stim.Circuit:
    """One error of each round flips 34 detectors, which Stim decomposes wrongly."""
    burst = "E(0.02) " + " ".join(f"X{2 * bit}" for bit in range(1, 35, 2))
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=35,
        rounds=6,
        before_round_data_depolarization=0.12,
        before_measure_flip_probability=0.01,
    )
    return stim.Circuit(str(code).replace("DEPOLARIZE1", f"{burst}\nDEPOLARIZE1"))


def heralds_first(d: int = 17) -> stim.Circuit:
    qubits = " ".join(map(str, range(d)))
    lines = [f"HERALDED_ERASE(0.1) {qubits}", *(f"DETECTOR rec[{i - d}]" for i in range(d))]
    for n in range(6):
        lines += [f"X_ERROR(0.13) {qubits}", "MZZ(0.02) " + " ".join(f"{i} {i + 1}" for i in range(d - 1))]
        lines += [
            f"DETECTOR rec[{i + 1 - d}]" + (f" rec[{i + 2 - 2 * d}]" if n else "") for i in range(d - 1)
        ]
    return stim.Circuit("\n".join([*lines, "M 0", "OBSERVABLE_INCLUDE(0) rec[-1]"]))


def hubs() -> stim.Circuit:
    return floquet(6, 2, 0.009, 3)


def far_heralds() -> stim.Circuit:
    """The heralds of all eight rounds are declared at the end."""
    lines = []
    for n in range(8):
        lines += ["HERALDED_ERASE(0.1) 0 1 2", "X_ERROR(0.05) 0 1 2", "MZZ(0.02) 0 1 1 2"]
        lines += [f"DETECTOR({i}, {n}) rec[{i - 2}]" + (f" rec[{i - 7}]" if n else "") for i in range(2)]
    lines += [f"DETECTOR({2 + 3 * n + q}, 8) rec[{5 * n + q - 40}]" for n in range(8) for q in range(3)]
    return stim.Circuit("\n".join([*lines, "M 0", "OBSERVABLE_INCLUDE(0) rec[-1]"]))


def run_by(commit: str, sweep: Sweep) -> sinter.TaskStats:
    environment = {key: value for key, value in os.environ.items() if key != "SEAMGRID_PYTHON"}
    words = [release(commit) / "build" / "seamgrid", "sweep", sweep.workload, "--out", sweep.out]
    subprocess.run(words, env=environment, check=True, capture_output=True)
    (row,) = sweep.stats()
    return row


def sweep_of(folder: Path, circuit: stim.Circuit, **keys: object) -> Sweep:
    sweep = Sweep(folder, {"circuit": "c.stim", "max_shots": 300, **keys}, seed=1)
    circuit.to_file(folder / "c.stim")
    return sweep


@pytest.mark.parametrize(
    ("commit", "make", "keys", "decoder"),
    [
        *(
            (commit, make, {}, decoder)
            for commit in ("f6cc9c6", "843e18f")
            for make, decoder in (
                (bursts, "correlated-2"),
                (heralds_first, "correlated-2"),
                (hubs, "correlated-4"),
            )
        ),
        ("c689fd7a", far_heralds, {"rule": "ensemble"}, "ensemble-6"),
        ("c689fd7a", far_heralds, {"rule": "ensemble", "postselected_detectors": [0]}, "ensemble-6"),
    ],
)
def test_a_rerun_supersedes_what_was_counted_otherwise(
    tmp_path: Path, commit: str, make: Callable[[], stim.Circuit], keys: dict[str, object], decoder: str
) -> None:
    sweep = sweep_of(tmp_path, make(), **keys)
    old = run_by(commit, sweep)
    sweep.start(None, "--check").wait()  # The run then has its models from the cache.
    sweep.run(None, "--plots=false")
    assert {row.decoder: row.shots for row in sweep.stats()} == {
        f"{old.decoder}-{old.strong_id:.6}": 300,
        f"seamgrid-{decoder}": 300,
    }


@pytest.mark.parametrize(
    ("make", "keys", "decoder", "rival"),
    [
        (hubs, {}, "correlated-4", "ensemble-4"),
        (far_heralds, {}, "correlated-2", "ensemble-6"),
        (far_heralds, {"core": 0}, "correlated-2", "ensemble-6"),
    ],
)
def test_what_was_counted_alike_goes_on(
    tmp_path: Path, make: Callable[[], stim.Circuit], keys: dict[str, object], decoder: str, rival: str
) -> None:
    old = run_by("c689fd7a", sweep_of(tmp_path, make(), **keys))
    (same,) = sweep_of(tmp_path / "fresh", make(), **keys).run(None, "--plots=false")["points"]
    assert (same["strong_id"], same["errors"]) == (old.strong_id, old.errors)
    sweep = sweep_of(tmp_path, make(), **keys, max_shots=400, compare_with="ensemble")
    sweep.run(None, "--plots=false")
    (row,) = sweep.stats()
    assert (row.strong_id, row.decoder, row.shots) == (old.strong_id, f"seamgrid-{decoder}", 400)
    assert row.custom_counts[f"versus:seamgrid-{rival}:shots"] == 100
