"""Sealed and endless shots, and crowded junctions, against docs/rule.md, Stim and PyMatching."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pymatching
import pytest
import stim

import seamgrid as sg
from decode_rule import RULES, Decoder
from model_rules import compile_graph
from seamgrid.circuits import error_model, modular_memory
from variants import memory

TIMEOUT = 120
CORE, BUFFER = 6, 3


def noisy_memory(rounds: int) -> stim.Circuit:
    return modular_memory(distance=3, rounds=rounds, p_bulk=0.01)


def judge(dem: stim.DetectorErrorModel, window: tuple[int, int]) -> Decoder:
    graph = compile_graph(dem)
    graph.window = window
    return Decoder(graph)


def read_shot(consumer: sg.Consumer) -> tuple[list[tuple[int, int]], sg.Correction]:
    """Its edges, and its last part."""
    edges = []
    while True:
        part = consumer.read(TIMEOUT)
        edges += map(tuple, part.edges.tolist())
        if part.end.round == 0:
            return sorted(edges), part


def fired(events: np.ndarray) -> set[int]:
    return set(np.flatnonzero(events).tolist())


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("is_endless", [False, True])
def test_a_shot_that_is_sealed_after_any_round(cluster_file: Path, rule: str, is_endless: bool) -> None:
    """The endless shots are the first rounds of far longer ones, which Stim draws."""
    circuit, drawn = noisy_memory(20), noisy_memory(40 if is_endless else 20)
    cluster, name = sg.Cluster(cluster_file), f"sealed-{rule}-{is_endless}"
    length = sg.ENDLESS if is_endless else None
    producer = cluster.open_producer(
        name, circuit, rule=rule, core=CORE, buffer=BUFFER, rounds_per_shot=length
    )
    consumer, dem = cluster.open_consumer(name), error_model(drawn)
    graph = compile_graph(dem)
    graph.window = CORE, BUFFER
    for rounds, events in enumerate(
        drawn.compile_detector_sampler(seed=1).sample(25 if is_endless else 19), 1
    ):
        sent = events[: graph.starts[rounds]]
        producer.append(sent)
        producer.seal(TIMEOUT)
        edges, last = read_shot(consumer)
        assert (last.sealed, last.failed) == (True, False)
        assert edges == sorted(Decoder(graph, sealed_after=rounds).decode(fired(sent), rule)), rounds
    cluster.delete_stream(name)


@pytest.mark.parametrize("rule", RULES)
def test_an_endless_shot_that_ends_after_any_round(cluster_file: Path, rule: str) -> None:
    cluster, name = sg.Cluster(cluster_file), f"endless-{rule}"
    producer = cluster.open_producer(
        name, noisy_memory(12), rule=rule, core=CORE, buffer=BUFFER, rounds_per_shot=sg.ENDLESS
    )
    consumer = cluster.open_consumer(name)
    for rounds in range(8, 8 + 2 * CORE + BUFFER):
        circuit = noisy_memory(rounds)
        events = circuit.compile_detector_sampler(seed=rounds).sample(1)[0]
        decoder = judge(error_model(circuit), (CORE, BUFFER))
        last_round = decoder.model.graph.starts[-2]
        for piece in np.array_split(events[:last_round], 7):
            producer.append(piece)
        producer.end_shot(events[last_round:])
        edges, last = read_shot(consumer)
        assert last.completes_shot
        assert edges == sorted(decoder.decode(fired(events), rule)), rounds
        flips = sum(len(decoder.model.graph.edges[edge][1]) for edge in edges)
        assert last.observables.tolist() == [flips % 2]
    cluster.delete_stream(name)


def past_the_threshold() -> tuple[stim.DetectorErrorModel, np.ndarray]:
    dem = error_model(memory(17, 0.03, rounds=7))
    return dem, dem.compile_sampler(seed=1).sample(1)[0][0]


def cheap_in_time() -> tuple[stim.DetectorErrorModel, np.ndarray]:
    """The first window sends the defects of round 2 on in time, and the second never sees them."""
    side, lines = 30, []
    for d in range(8 * side**2):
        time, y, x = d // side**2, d // side % side, d % side
        lines += [f"detector({x}, {y}, {time}) D{d}", f"error(0.001) D{d}" + (f" D{d - 1}" if x else "")]
        lines += [f"error(0.002) D{d} D{d - side}"] * (y > 0) + [f"error(0.3) D{d} D{d - side**2}"] * (
            time > 0
        )
    events = np.zeros((8, side**2), bool)
    events[2] = np.random.default_rng(1).random(side**2) < 0.4
    return stim.DetectorErrorModel("\n".join(lines)), events.ravel()


@pytest.mark.parametrize(("make", "least_defects"), [(past_the_threshold, 33), (cheap_in_time, 257)])
def test_a_crowded_junction(
    make: Callable[[], tuple[stim.DetectorErrorModel, np.ndarray]], least_defects: int
) -> None:
    dem, events = make()
    decoder = judge(dem, (3, 1))
    program = sg.Decoder(sg.Model.from_detector_error_model(dem).with_window(core=3, buffer=1), rule="plain")
    expected = decoder.decode(fired(events), "plain")
    assert sorted(map(tuple, program.decode_to_edges_array(events).tolist())) == sorted(expected)
    assert len(decoder.left) >= least_defects

    (junction,), matching = decoder.junctions, pymatching.Matching()
    for here in junction.detectors:
        for there, weight, _ in junction.steps[here]:
            if there < 0:
                matching.add_boundary_edge(here, weight=weight)
            elif here < there:
                matching.add_edge(here, there, weight=weight)
    left = np.isin(np.arange(matching.num_detectors), list(decoder.left))
    weight = sum(decoder.model.weights[edge] for edge in junction.close(decoder.left))
    least = matching.decode(left, return_weight=True)[1]
    assert 0.999 * least <= weight <= 1.5 * least
