"""The modular circuits, checked against what Stim makes and finds."""

import subprocess
import sys

import pytest
import stim

from seamgrid.circuits import error_model, modular_memory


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
