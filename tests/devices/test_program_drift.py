"""New noise for a program whose errors or edges are split otherwise under it."""

import re
import runpy
from collections.abc import Callable

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import TESTS, Cluster

AFTER = {"start": ["idle"], "idle": ["idle", "end"]}
ORDER = ["start", *["idle"] * 6, "end"]


def colour_code(seed: int, spread: float) -> dict[str, stim.Circuit]:
    code = stim.Circuit.generated(
        "color_code:memory_xyz",
        distance=3,
        rounds=21,
        after_clifford_depolarization=0.001,
        before_measure_flip_probability=0.001,
        after_reset_flip_probability=0.001,
        before_round_data_depolarization=0.001,
    )
    draw = np.random.default_rng(seed)
    circuit = stim.Circuit(
        re.sub(r"0\.001", lambda _: str(0.0005 * np.exp(draw.normal() * spread)), str(code))
    )
    at = max(k for k, step in enumerate(circuit) if step.name == "REPEAT")
    body = circuit[at].body_copy()
    start = circuit[:at] + body * (circuit[at].repeat_count - 18)
    return {"start": start, "idle": body * 3, "end": circuit[at + 1 :]}


@pytest.mark.parametrize(("was", "now"), [((0, 0), (0, 0.05)), ((0, 0.05), (0, 0)), ((0, 0), (0, 0.8))])
def test_a_colour_code_takes_any_drift(
    make_cluster: Callable[..., Cluster], was: tuple[int, float], now: tuple[int, float]
) -> None:
    blocks = colour_code(*now)
    check_decodes(make_cluster, sg.Program(colour_code(*was), after=AFTER).with_noise(blocks), blocks)


def test_crosstalk_that_needs_a_wider_cover_is_decoded_well(make_cluster: Callable[..., Cluster]) -> None:
    case = runpy.run_path(str(TESTS / "bugs" / "fixed/new_noise_with_crosstalk_is_taken.py"))
    program, blocks = case["program"], case["blocks"]
    wider = sg.Program(blocks, after=AFTER, core=program.core, buffer=program.buffer + 1000)
    assert wider.lookahead == program.lookahead + 1002
    check_decodes(make_cluster, program.with_noise(blocks), blocks)


def check_decodes(
    make_cluster: Callable[..., Cluster], program: sg.Program, blocks: dict[str, stim.Circuit]
) -> None:
    circuit = sum((blocks[name] for name in ORDER), stim.Circuit())
    bits = circuit.compile_sampler(seed=1).sample(10_000)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    cuts = np.cumsum([blocks[name].num_measurements for name in ORDER])[:-1]

    def predictions(run: sg.ProgramRun, shots: np.ndarray) -> np.ndarray:
        for shot in shots:
            for name, piece in zip(ORDER, np.split(shot, cuts), strict=True):
                run.append(name, piece)
        run.close(120)
        return np.array([update.prediction for update in run if update.completes_shot])

    own = predictions(program.open(), bits)
    assert (own != flips).sum() <= 1.2 * (sg.Decoder(circuit).decode_batch(events) != flips).sum()
    client = sg.Cluster(make_cluster(1, "--units", 1).file)
    assert np.array_equal(predictions(client.open_program("run", program), bits[:500]), own[:500])
