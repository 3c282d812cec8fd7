"""Programs whose detectors each follow their own measurement."""

from collections.abc import Callable

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import Cluster

D = 9
DATA = " ".join(map(str, range(D)))
ORDER = ["start", *["idle"] * 10, "end"]


def blocks_of(erasure: float) -> dict[str, stim.Circuit]:
    def cycle(*, is_first: bool = False) -> stim.Circuit:
        lines = [f"X_ERROR(0.05) {DATA}"]
        lines += [f"HERALDED_ERASE({erasure}) {q} \n DETECTOR rec[-1]" for q in range(D)]
        earlier = "" if is_first else f"rec[{-2 * D}]"
        lines += [f"MZZ(0.03) {q} {q + 1} \n DETECTOR rec[-1] {earlier}" for q in range(D - 1)]
        return stim.Circuit("\n".join(lines))

    end = [f"M(0.01) {DATA} \n OBSERVABLE_INCLUDE(0) rec[-1]"]
    end += [f"DETECTOR rec[{q - D}] rec[{q + 1 - D}] rec[{q + 1 - 2 * D}]" for q in range(D - 1)]
    return {"start": cycle(is_first=True), "idle": cycle() * 3, "end": stim.Circuit("\n".join(end))}


@pytest.mark.parametrize("first", [0.1, 0.01])
def test_it_is_as_accurate_as_a_decoder(make_cluster: Callable[..., Cluster], first: float) -> None:
    blocks = blocks_of(0.1)
    program = sg.Program(blocks_of(first), after={"start": ["idle"], "idle": ["idle", "end"]}, core=64)
    program = program if first == 0.1 else program.with_noise(blocks)
    circuit = sum((blocks[name] for name in ORDER), stim.Circuit())
    bits = circuit.compile_sampler(seed=1).sample(5000)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    cuts = np.cumsum([blocks[name].num_measurements for name in ORDER])[:-1]

    def predictions(run: sg.ProgramRun, shots: np.ndarray) -> np.ndarray:
        for shot in shots:
            for name, piece in zip(ORDER, np.split(shot, cuts), strict=True):
                run.append(name, piece)
        run.close(120)
        return np.array([update.prediction for update in run if update.completes_shot])

    own, theirs = predictions(program.open(), bits), sg.Decoder(circuit).decode_batch(events)
    assert 50 < (own != flips).sum() <= 1.2 * (theirs != flips).sum()
    client = sg.Cluster(make_cluster(1, "--units", 1).file)
    assert np.array_equal(predictions(client.open_program("run", program), bits[:200]), own[:200])
