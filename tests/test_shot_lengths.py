"""A length that could give wrong answers is refused, but a stream that has it opens."""

import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import release
from test_circuit_meaning import tossed_memory
from test_soft_readout import unreset_repetition_code

ROUND = "X_ERROR(0.01) 0 1 \n MZZ(0.01) 0 1 \n DETECTOR(0, 0) rec[-1] rec[-2] \n SHIFT_COORDS(0, 1) \n"
DOUBLED = stim.Circuit(f"MPAD 0 \n REPEAT 20 {{ \n {ROUND * 2} }} \n M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]")


@pytest.mark.parametrize(
    "circuit", [DOUBLED, unreset_repetition_code(30)], ids=["two rounds", "half a round"]
)
@pytest.mark.parametrize("kind", ["device", "producer"])
def test_a_bare_length_resumes_only_a_stream_that_has_it(
    cluster_file: Path, circuit: stim.Circuit, kind: str
) -> None:
    opening, name = getattr(sg.Cluster(cluster_file), f"open_{kind}"), uuid.uuid4().hex
    rounds = sg.Model.from_stim_circuit(circuit).rounds
    with pytest.raises(sg.Error, match="could count either"):
        opening(name, circuit, rounds_per_shot=int(rounds))
    with opening(name, circuit, rounds_per_shot=rounds) as end:
        end.append_measurements(circuit.compile_sampler(seed=1).sample(2))
    with pytest.raises(sg.Error, match="could count either"):
        opening(name, circuit, rounds_per_shot=2 * rounds)
    assert opening(name, circuit, rounds_per_shot=int(rounds)).position.shot == 2
