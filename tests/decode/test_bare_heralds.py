"""Heralds without coordinates get no rounds of their own, which would make decoding ten times slower."""

import pytest

from model_rules import compile_graph
from seamgrid import Model
from seamgrid.circuits import error_model
from variants import memory, with_erasure, without_coordinates


@pytest.mark.parametrize("task", ["rotated_memory_z", "unrotated_memory_x", "repetition_code:memory"])
def test_they_leave_the_circuit_its_rounds(task: str) -> None:
    circuit = with_erasure(memory(7 if "repetition" in task else 3, 0.001, rounds=9, task=task), 0.002)
    dem = error_model(without_coordinates(circuit))
    model = Model.from_detector_error_model(dem)
    assert model.rounds in (9, 10)
    assert [model.first_detector(r) for r in range(model.rounds)] == compile_graph(dem).starts[:-1]
