"""The table of a circuit's exact noise, and the shots that sweeps draw from it, against Stim's sampler."""

import random
from pathlib import Path

import numpy as np
import pytest
import stim

from harness import Cluster
from noisy_circuits import MEMORIES, CaseTable, RandomCircuit, worst_score
from seamgrid._exact_noise import exact_noise
from seamgrid.circuits import modular_memory
from sweeping import Sweep


def stims_shots(circuit: stim.Circuit, count: int) -> np.ndarray:
    return circuit.compile_detector_sampler(seed=1).sample(count, append_observables=True)


def test_random_circuits_get_tables_that_match_stims_sampler_folded_or_not() -> None:
    with_loops = approximations_caught = 0
    for seed in range(80):
        rng = random.Random(seed)
        circuit = RandomCircuit(rng).circuit
        if circuit.num_detectors > 400 or not (text := exact_noise(circuit)):
            continue
        table = CaseTable(text, circuit)
        sets = table.related_sets(rng, 30)
        chances = table.odd_chances(sets)
        unrolled = CaseTable(exact_noise(circuit.flattened()), circuit)
        assert np.allclose(chances, unrolled.odd_chances(sets), 1e-9, 1e-12), seed
        shots = stims_shots(circuit, 1 << 16)
        assert worst_score(shots, sets, chances) < 6, seed
        approximation = CaseTable(
            str(circuit.detector_error_model(approximate_disjoint_errors=True)), circuit
        )
        approximations_caught += worst_score(shots, sets, approximation.odd_chances(sets)) > 6
        with_loops += "repeat" in text
    assert with_loops >= 5
    assert approximations_caught >= 5


def test_a_sweep_draws_every_kind_of_exclusive_channel_as_stim_does(tmp_path: Path, cluster: Cluster) -> None:
    circuits = {f"{name}.stim": make(14) for name, make in MEMORIES.items()}
    for name, circuit in circuits.items():
        # This observable flips unseen in half the shots, whatever else happens. Those fail, and are saved.
        (tmp_path / name).write_text(f"{circuit}\nX_ERROR(0.5) 99\nM 99\nOBSERVABLE_INCLUDE(1) rec[-1]")
    sweep = Sweep(tmp_path, {"circuit": list(circuits), "max_shots": 100_000}, seed=5)
    sweep.run(cluster, "--save_failures", 100_000, "--failures_format", "b8")

    assert len(sweep.stats()) == len(circuits)
    for point in sweep.stats():
        circuit = circuits[point.json_metadata["file"]]
        (file,) = (sweep.out / "failed_shots").glob(f"{point.strong_id[:16]}*")
        saved = stim.read_shot_data_file(
            path=file, format="b8", num_detectors=circuit.num_detectors, num_observables=2
        )
        ours = saved[saved[:, -1]][:, :-1]
        assert len(ours) > 49_000
        table = CaseTable(exact_noise(circuit), circuit)
        sets = table.related_sets(random.Random(1), 200)
        chances = table.odd_chances(sets)
        assert worst_score(stims_shots(circuit, 200_000), sets, chances) < 6
        assert worst_score(ours, sets, chances) < 6


@pytest.mark.parametrize("name", MEMORIES)
def test_a_billion_rounds_stay_folded(name: str) -> None:
    assert len(exact_noise(MEMORIES[name](10**9))) < 2 * len(exact_noise(MEMORIES[name](14)))


def test_independent_noise_needs_no_table() -> None:
    assert exact_noise(modular_memory(distance=3, rounds=5, p_bulk=0.01)) is None


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ("E(0.1) X0\nH 1\nELSE_CORRELATED_ERROR(0.1) X1", "ELSE_CORRELATED_ERROR must come straight after"),
        ("M 0\nREPEAT 20000 {\nPAULI_CHANNEL_1(0.1,0,0) 1\nCX rec[-1] 1\n}", "REPEAT block looks back"),
    ],
)
def test_what_cant_be_drawn_exactly_is_refused_by_name(text: str, named: str) -> None:
    with pytest.raises(ValueError, match=named):
        exact_noise(stim.Circuit(text))
