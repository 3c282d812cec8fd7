"""The compiler, which folds loops, against docs/models.md, which unrolls them."""

import random
import re
import struct
from bisect import bisect_right
from itertools import accumulate
from types import SimpleNamespace

import numpy as np
import pytest
import stim

from model_rules import HERALDS, A, B, Ends, Graph, compile_graph
from seamgrid import Model
from seamgrid.circuits import error_model, modular_memory

KIND = {
    "edges": "u4, u4, u4, u1, u1, u1, u1",
    "likely_edges": "u4",
    "points": "f4, f4",
    "defect_chances": "f4",
    "detector_of": "u4",
    "vertex_of": "u4",
    "part_starts": "u4",
    "layers": "u1",
    "vertex_edges": "u4",
    "guided_weights": "u1, u1, u1, u1",
    "first_backer": "u4",
    "backers": "u4, u2, i1, u1",
    "absent_weights": "u4",
}


def unfold(model: Model) -> Graph:
    """Reads the stored form of src/model/stored_form.h. It has at most 64 observables."""
    stored = model.__getstate__()
    header = struct.Struct("<8sI3I2IQ6I")
    _, _, head, period, tail, _, _, length, _, _, _, kind_count, _, _ = header.unpack_from(stored)
    at = header.size

    def take(dtype: str) -> list:
        nonlocal at
        array = np.frombuffer(stored, dtype, count=struct.unpack_from("<Q", stored, at)[0], offset=at + 8)
        at += 8 + (array.nbytes + 7) // 8 * 8
        return array.tolist()

    ((_, _, tangled, _, _),) = take("u1, u1, u1, u1, u4")
    slots, _, sets = take("u4"), take("u8"), take("u8") or [0]
    kinds = [
        SimpleNamespace(**{name: take(dtype) for name, dtype in KIND.items()}) for _ in range(kind_count)
    ]
    body = slots[head : head + period] * ((length - head - tail) // max(period, 1))
    rounds = [kinds[index] for index in slots[:head] + body + slots[head + period :]]
    starts = [0, *accumulate(len(kind.vertex_of) for kind in rounds)]
    graph = Graph(starts, tangled={part for part in (A, B) if tangled >> part & 1})

    def ends(round: int, index: int) -> Ends:
        first, second, _, far, *_ = rounds[round].edges[index]
        if not far:
            return starts[round] + first, -1
        return tuple(sorted((starts[round] + first, starts[round + far - 1] + second)))

    for round, kind in enumerate(rounds):
        graph.detector_order += [starts[round] + detector for detector in kind.detector_of]
        graph.parts += [bisect_right(kind.part_starts, vertex) - 1 for vertex in kind.vertex_of]
        for index, (_, _, observables, _, weight, part, _) in enumerate(kind.edges):
            edge, flipped = ends(round, index), frozenset(b for b in range(64) if sets[observables] >> b & 1)
            is_likely = index in kind.likely_edges
            graph.order.append(edge)
            graph.edges[edge] = (weight or kind.absent_weights[index - len(kind.edges)], flipped, is_likely)
            if not weight:
                graph.absent.add(edge)
            elif part != HERALDS:
                graph.start_weights[edge] = list(kind.guided_weights[index])
                backers = kind.backers[kind.first_backer[index] : kind.first_backer[index + 1]]
                graph.offers[edge] = {
                    ends(round + low + (high << 16), other): offer for other, low, high, offer in backers
                }
    return graph


def merges_dead_checks(model: Model) -> bool:
    """By its header: it has version 8, and keeps its scale."""
    version, scale = struct.unpack_from("<8xI46xB", model.__getstate__())
    return version == 8 and scale != 0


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


def test_random_models_with_erasures() -> None:
    for seed in range(400):
        draw = random.Random(seed)
        first, *pieces = re.split(r"error\(0\.0\d*\)", random_block(draw, 0))
        text = first + "".join(f"error({draw.choice([0.5, 0.49, 0.02, 0.03])}){rest}" for rest in pieces)
        if "repeat" in text:
            text = text.replace("error(0.5)", "error(0.48)")  # Sums of halves round to either side of one.
        model = Model.from_detector_error_model(text)
        assert unfold(model) == compile_graph(stim.DetectorErrorModel(text), merges_dead_checks(model)), text
