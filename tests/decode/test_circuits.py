"""The modular circuits, checked against what Stim makes and finds."""

import random
import subprocess
import sys
from pathlib import Path

import pytest
import stim

from harness import seamgrid
from noisy_circuits import CaseTable
from seamgrid import Decoder
from seamgrid._exact_noise import exact_noise
from seamgrid.circuits import error_model, modular_memory
from sweeping import Sweep


def edge_chances(circuit: stim.Circuit) -> list[float]:
    return sorted(error.args_copy()[0] for error in circuit.detector_error_model() if error.type == "error")


@pytest.mark.parametrize("basis", ["X", "Z"])
@pytest.mark.parametrize("distance", [3, 4, 5])
def test_one_module_has_the_errors_of_stims_own_surface_code(distance: int, basis: str) -> None:
    theirs = stim.Circuit.generated(
        f"surface_code:rotated_memory_{basis.lower()}",
        distance=distance,
        rounds=3,
        after_clifford_depolarization=0.002,
        before_round_data_depolarization=0.002,
        before_measure_flip_probability=0.002,
        after_reset_flip_probability=0.002,
    )
    ours = modular_memory(distance=distance, rounds=3, p_bulk=0.002, modules=(1, 1), basis=basis)
    assert edge_chances(ours) == pytest.approx(edge_chances(theirs))


@pytest.mark.parametrize(
    ("modules", "basis", "expected"), [((2, 1), "Z", 3), ((2, 1), "X", 6), ((2, 2), "Z", 6), ((1, 3), "Z", 9)]
)
def test_merged_patches_keep_their_distance(modules: tuple[int, int], basis: str, expected: int) -> None:
    circuit = modular_memory(distance=3, rounds=4, p_bulk=0.001, modules=modules, basis=basis)
    assert len(error_model(circuit).shortest_graphlike_error()) == expected


def test_only_gates_between_modules_get_the_seams_noise() -> None:
    circuit = modular_memory(distance=5, rounds=1, p_bulk=0.001, p_seam=0.25)
    in_right_module = {qubit: x >= 10 for qubit, (x, _) in circuit.get_final_qubit_coordinates().items()}
    crossings = 0
    for noise in (instruction for instruction in circuit if instruction.name == "DEPOLARIZE2"):
        for first, second in noise.target_groups():
            crosses = in_right_module[first.value] != in_right_module[second.value]
            assert noise.gate_args_copy() == [0.25 if crosses else 0.001]
            crossings += crosses
    assert crossings == 9


def test_the_program_says_what_is_wrong_without_a_traceback() -> None:
    command = [sys.executable, "-m", "seamgrid.circuits", "--distance", "0"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert result.stderr.startswith("distance 0")


def chances_by_flips(circuit: stim.Circuit) -> dict[str, float]:
    errors = (error for error in circuit.flattened().detector_error_model() if error.type == "error")
    return {str(error.targets_copy()): error.args_copy()[0] for error in errors}


@pytest.mark.parametrize("basis", ["X", "Z"])
@pytest.mark.parametrize("modules", [(2, 1), (2, 2)])
def test_a_teleported_gate_is_a_cx_whose_pair_flips_its_target_and_dephases_its_control(
    modules: tuple[int, int], basis: str
) -> None:
    settings = {"distance": 3, "rounds": 4, "p_bulk": 0, "p_seam": 0.15, "modules": modules, "basis": basis}
    # Of the pair's 15 errors, 4 act as each of IX, ZI and ZX after the gate, and 3 do nothing.
    channel = ",".join("0.04" if case in (1, 12, 13) else "0" for case in range(1, 16))
    direct = stim.Circuit(
        str(modular_memory(**settings)).replace("DEPOLARIZE2(0.15)", f"PAULI_CHANNEL_2({channel})")
    )
    teleported = modular_memory(**settings, seam="teleported")
    table = CaseTable(exact_noise(direct), direct)
    sets = table.related_sets(random.Random(1), 100)
    assert CaseTable(str(error_model(teleported)), teleported).odd_chances(sets) == pytest.approx(
        table.odd_chances(sets)
    )


@pytest.mark.parametrize(("basis", "expected"), [("Z", 3), ("X", 6)])
def test_teleported_gates_keep_the_distance_under_any_noise(basis: str, expected: int) -> None:
    circuit = modular_memory(
        distance=3, rounds=4, p_bulk=0.001, basis=basis, noise="si1000", seam="teleported", p_wait=0.01
    )
    assert len(error_model(circuit).shortest_graphlike_error()) == expected


def test_si1000_gives_each_qubit_its_noise_in_each_layer() -> None:
    p, rounds = 0.001, 3
    ours = modular_memory(distance=3, rounds=rounds, p_bulk=p, modules=(1, 1), noise="si1000").flattened()
    # The model's rules, applied to the same gates in time order.
    qubits = set(range(ours.num_qubits))
    theirs = stim.Circuit()
    readouts = 0
    for step in ours.without_noise():
        theirs.append(
            step.name, step.targets_copy(), [5 * p] if step.name in ("M", "MR") else step.gate_args_copy()
        )
        acted_on = [target.value for target in step.targets_copy()]
        left_out = sorted(qubits - set(acted_on))
        readouts += step.name == "MR"
        if step.name in ("R", "MR"):
            theirs.append("X_ERROR", acted_on, 2 * p)
        if step.name in ("H", "CX"):
            theirs.append(
                *(("DEPOLARIZE1", acted_on, p / 10) if step.name == "H" else ("DEPOLARIZE2", acted_on, p))
            )
            theirs.append("DEPOLARIZE1", left_out, p / 10)
        if step.name == "MR" and readouts < rounds:
            for chance in (p / 10, 2 * p) * 2:
                theirs.append("DEPOLARIZE1", left_out, chance)
    assert chances_by_flips(ours) == pytest.approx(chances_by_flips(theirs))


def test_waiting_depolarizes_every_data_qubit_before_each_round() -> None:
    ours = modular_memory(distance=5, rounds=3, p_bulk=0, modules=(1, 1), p_wait=0.02)
    theirs = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=5, rounds=3, before_round_data_depolarization=0.02
    )
    assert edge_chances(ours) == pytest.approx(edge_chances(theirs))


def test_a_code_that_isnt_graph_like_is_told_so_and_sent_to_no_flag_that_fails(tmp_path: Path) -> None:
    circuit = stim.Circuit.generated(
        "color_code:memory_xyz", distance=5, rounds=3, after_clifford_depolarization=0.001
    )
    circuit.to_file(tmp_path / "colour.stim")
    workload = Sweep(tmp_path, {"circuit": "colour.stim", "max_shots": 1}).workload
    with pytest.raises(ValueError, match="isn't graph-like") as refusal:
        Decoder.from_stim_circuit(circuit)
    for message in (str(refusal.value), seamgrid("sweep", workload, "--check", check=False).stderr):
        assert "decoder for hypergraphs" in message
        assert "ignore_decomposition_failures" not in message
    ignored = circuit.detector_error_model(decompose_errors=True, ignore_decomposition_failures=True)
    with pytest.raises(ValueError, match="without --ignore_decomposition_failures.*isn't graph-like"):
        Decoder(ignored)
    with pytest.raises(ValueError, match="^The circuit contains non-deterministic detectors"):
        error_model(stim.Circuit("H 0\nM 0\nDETECTOR rec[-1]"))


def test_detectors_that_compare_with_the_last_measurement_are_graph_like_as_advised() -> None:
    def memory(detector: str) -> stim.Circuit:
        checks = "X_ERROR(0.01) 0 1 2\nMZZ(0.01) 0 1 1 2\n"
        return stim.Circuit("MPAD 0 0\n" + (checks + detector.format(-1, -3) + detector.format(-2, -4)) * 4)

    with pytest.raises(ValueError, match="compare a check with its last measurement"):
        error_model(stim.Circuit(str(memory("DETECTOR rec[{}]\n")).replace("MZZ(0.01)", "MZZ")))
    assert Decoder.from_stim_circuit(memory("DETECTOR rec[{}] rec[{}]\n")).num_detectors == 8
