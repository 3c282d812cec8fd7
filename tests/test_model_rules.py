"""The compiler, which folds loops, against docs/models.md, which unrolls them."""

import random
import re
import struct

import numpy as np
import pytest
import stim

from model_rules import Ends, Graph, compile_graph
from seamgrid import Model
from seamgrid.circuits import error_model, modular_memory

EDGE = np.dtype("u4, u4, u4, u1, u1, u2")
PARTNER = np.dtype("u4, i1, u1, u2")


def unfold(model: Model) -> Graph:
    """Reads the stored form of src/model/stored_form.h. It has at most 64 observables."""
    stored = model.__getstate__()
    header = struct.Struct("<8sI3I2IQ6I")
    _, _, head, period, tail, _, _, length, _, _, _, kind_count, _, _ = header.unpack_from(stored)
    at = header.size

    def take(dtype: np.dtype | str) -> list:
        nonlocal at
        array = np.frombuffer(stored, dtype, count=struct.unpack_from("<Q", stored, at)[0], offset=at + 8)
        at += 8 + (array.nbytes + 7) // 8 * 8
        return array.tolist()

    slots, _, sets = take("u4"), take("u8"), take("u8") or [0]
    kinds = [
        [take(dtype) for dtype in (EDGE, "u4", "u4", "u4", PARTNER, "f4, f4", "f4")]
        for _ in range(kind_count)
    ]
    body = slots[head : head + period] * ((length - head - tail) // max(period, 1))
    rounds = [kinds[index] for index in slots[:head] + body + slots[head + period :]]
    graph = Graph([model.first_detector(r) for r in range(length + 1)], {}, {}, (model.core, model.buffer))

    def ends(round: int, index: int) -> Ends:
        low, high, _, far, _, _ = rounds[round][0][index]
        return graph.starts[round] + low, graph.starts[round + far - 1] + high if far else -1

    for round, (edges, _, likely, first_partner, partners, _, _) in enumerate(rounds):
        for index, (_, _, observables, _, weight, _) in enumerate(edges):
            flipped = frozenset(bit for bit in range(64) if sets[observables] >> bit & 1)
            graph.edges[ends(round, index)] = (weight, flipped, index in likely)
            for other, offset, lowered, _ in partners[first_partner[index] : first_partner[index + 1]]:
                graph.partners[ends(round, index), ends(round + offset, other)] = lowered
    return graph


@pytest.mark.parametrize("rounds", [1, 3, 24, 25])
@pytest.mark.parametrize("basis", "XZ")
@pytest.mark.parametrize("has_coordinates", [True, False])
def test_modular_circuits(rounds: int, basis: str, has_coordinates: bool) -> None:
    text = str(error_model(modular_memory(distance=4, rounds=rounds, p_bulk=0.002, basis=basis)))
    dem = stim.DetectorErrorModel(text if has_coordinates else re.sub(r"detector\(.*?\)", "detector", text))
    assert unfold(Model.from_detector_error_model(dem)) == compile_graph(dem)


def random_block(draw: random.Random, depth: int) -> str:
    def piece() -> str:
        targets = [f"D{draw.randrange(7)}" for _ in range(draw.choice([0, 1, 1, 2, 2, 2, 2]))]
        return " ".join(targets + [f"L{draw.randrange(3)}"] * (not targets or draw.random() < 0.3))

    lines = []
    for _ in range(draw.randint(1, 8)):
        choice = draw.random()
        if choice < 0.25 and depth < 2:
            count = draw.choice([0, 1, 2, 3] if depth else [0, 4, 17, 40])
            lines.append(f"repeat {count} {{\n{random_block(draw, depth + 1)}\n}}")
        elif choice < 0.45:
            lines.append(f"shift_detectors {draw.randint(1, 4)}")
        else:
            p = draw.choice([0, 1, draw.uniform(0.9, 1), 1e-13, *(draw.uniform(0, 0.05) for _ in range(12))])
            lines.append(f"error({p}) " + " ^ ".join(piece() for _ in range(draw.randint(1, 3))))
    return "\n".join(lines)


def test_random_models_with_loops() -> None:
    for seed in range(800):
        text = random_block(random.Random(seed), 0)
        expected = compile_graph(stim.DetectorErrorModel(text))
        assert unfold(Model.from_detector_error_model(text)) == expected, text
