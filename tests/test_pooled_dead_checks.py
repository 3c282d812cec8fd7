"""A dead check beside the boundary reaches it in every round."""

import numpy as np
import pymatching
import pytest
import stim

import seamgrid as sg
from test_program_dead_checks import AFTER, updates_of


def blocks_of(chance: float) -> dict[str, stim.Circuit]:
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=5,
        rounds=40,
        before_round_data_depolarization=0.01,
        after_clifford_depolarization=0.003,
    )
    circuit = stim.Circuit(str(code).replace("MR ", f"X_ERROR({chance}) 1 \n MR(0.005) "))
    at = next(k for k, step in enumerate(circuit) if step.name == "REPEAT")
    return {"start": circuit[:at], "idle": circuit[at].body_copy(), "end": circuit[at + 1 :]}


BLOCKS = blocks_of(0.5)
CIRCUIT = BLOCKS["start"] + BLOCKS["idle"] * 39 + BLOCKS["end"]


def without_the_dead_check(events: np.ndarray) -> np.ndarray:
    """PyMatching's predictions, where that check's detectors are one, whose parallel edges are merged."""
    kept = {detector: 0 if detector % 4 == 0 else detector for detector in range(events.shape[1])}
    graph = pymatching.Matching()
    for low, high, edge in pymatching.Matching.from_stim_circuit(CIRCUIT).edges():
        if high is None:
            graph.add_boundary_edge(kept[low], merge_strategy="independent", **edge)
        elif kept[low] != kept[high]:
            graph.add_edge(kept[low], kept[high], merge_strategy="independent", **edge)
    merged = events.copy()
    merged[:, ::4] = 0
    merged[:, 0] = events[:, ::4].sum(axis=1) % 2
    return np.asarray(graph.decode_batch(merged))


@pytest.mark.filterwarnings("ignore:a buffer of 50 rounds")
@pytest.mark.parametrize("kind", ["plain", "ensemble", "device", "soft", "program", "new noise"])
def test_it_is_nearly_as_accurate_as_matching_on_the_merged_graph(kind: str) -> None:
    bits = CIRCUIT.compile_sampler(seed=1).sample(20_000)
    events, flips = CIRCUIT.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    if kind in ("plain", "ensemble"):
        own = sg.Decoder(CIRCUIT, rule=kind).decode_batch(events)
    else:
        if kind in ("device", "soft"):
            device = sg.Device(CIRCUIT, soft_readout=kind == "soft")
            chances = np.broadcast_to([0.005] * 160 + [0] * 5, bits.shape)
            device.append_measurements(bits, **{"flip_probabilities": chances} if kind == "soft" else {})
            device.close(120)
            updates = list(device)
        else:
            program = sg.Program(
                blocks_of(0.5 if kind == "program" else 0.45), after=AFTER, core=50, buffer=50
            )
            updates = updates_of((program if kind == "program" else program.with_noise(BLOCKS)).open(), bits)
        own = np.array([update.prediction for update in updates if update.completes_shot])
    assert (own != flips).sum() <= 1.3 * (without_the_dead_check(events) != flips).sum()
