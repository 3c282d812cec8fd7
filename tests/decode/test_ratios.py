"""Graphs that are decoded by their ratios. test_python_graphs.py compares their errors with PyMatching."""

import itertools
import math
import pickle
import random
from pathlib import Path

import numpy as np
import pymatching
import pytest

import ratios_rule
import seamgrid as sg
from ratios_rule import Ends

SIZES = [
    lambda draw: draw.choice([0, 1, 1, 2, 3, 50]),
    lambda draw: 10 ** draw.uniform(-8, 8),
    lambda draw: draw.uniform(1, 3) * draw.choice([1e-300, 1, 1, 1e300]),
    lambda draw: draw.choice([1, 2, 1000, math.inf]),
]


def random_graph(draw: random.Random, nodes: int) -> dict[Ends, float]:
    pairs = [*itertools.combinations(range(nodes), 2), *((node, -1) for node in range(draw.randrange(nodes)))]
    size = draw.choice(SIZES)
    chosen = draw.sample(pairs, min(len(pairs), draw.randint(nodes, 3 * nodes)))
    weights = {ends: size(draw) * draw.choice([1, 1, 1, 1, -1]) for ends in chosen}
    return weights | {(0, 1): 1, (nodes - 2, nodes - 1): 1000}


def build(weights: dict[Ends, float], flipping: set[Ends], module=sg, **options) -> sg.Decoder:
    decoder = module.Matching(**options)
    decoder.ensure_num_fault_ids(1)
    for (u, v), weight in weights.items():
        faults = {0} if (u, v) in flipping else set()
        decoder.add_boundary_edge(u, faults, weight) if v < 0 else decoder.add_edge(u, v, faults, weight)
    return decoder


def test_random_graphs_get_the_rules_edges_and_gaps() -> None:
    failed, gaps = 0, set()
    for draw in map(random.Random, range(200)):
        nodes = draw.choice([4, 7, 10, 40])
        weights = random_graph(draw, nodes)
        flipping = {ends for ends in weights if draw.random() < 0.2}
        decoder = build(weights, flipping, rule=draw.choice(["plain", "correlated", "accurate"]))
        for _ in range(4):
            shot = [draw.random() < 0.4 for _ in range(nodes)]
            expected = ratios_rule.decode(weights, set(np.flatnonzero(shot).tolist()))
            if expected is None:
                failed += 1
                with pytest.raises(sg.Error, match="no errors of the model explain"):
                    decoder.decode(shot)
                continue
            edges, reach = expected
            assert set(map(tuple, decoder.decode_to_edges_array(shot).tolist())) == edges
            assert decoder.decode_batch([shot] * 2).tolist() == [[len(edges & flipping) % 2]] * 2
            if nodes <= 10:
                gaps.add(gap := ratios_rule.gap(weights, reach, flipping))
                assert decoder.decode_batch([shot] * 2, return_gaps=True)[1].tolist() == [[gap]] * 2
    assert 20 < failed < 300
    assert len(gaps) > 50


def test_two_defects_are_joined_by_pymatchings_lightest_path() -> None:
    for draw in map(random.Random, range(50)):
        pairs = [*itertools.pairwise(range(30)), *draw.sample(list(itertools.combinations(range(30), 2)), 40)]
        weights = {ends: 10 ** draw.uniform(0, 3) for ends in pairs}
        shot = np.isin(np.arange(30), draw.sample(range(30), 2))
        ours, theirs = (
            build(weights, set(), each).decode(shot, return_weight=True) for each in (sg, pymatching)
        )
        assert ours[1] == pytest.approx(theirs[1], rel=1e-3)


@pytest.mark.parametrize("unit", [1e-200, 0.37, 1e3, 1e200])
def test_the_unit_changes_no_model(unit: float) -> None:
    draw = random.Random(1)
    weights = {(node, node + 1): 10 ** draw.uniform(-6, 6) for node in range(200)}
    scaled = {ends: unit * weight for ends, weight in weights.items()}
    assert pickle.dumps(build(scaled, set()).model) == pickle.dumps(build(weights, set()).model)


def test_what_cant_be_decoded_by_ratios_is_refused_with_the_remedy() -> None:
    with pytest.raises(sg.Error, match=r"from 1 to 1e\+29 .* a weight of 0, and impossible ones infinity"):
        _ = build({(node, node + 1): 10.0**node for node in range(30)}, set()).model
    with pytest.raises(sg.Error, match="may have 4194304 nodes .* detector error model"):
        _ = build({(0, 1): 1, (1, 1 << 22): 1000}, set()).model
    with pytest.raises(sg.Error, match="decoded whole: for windows, give it as a detector error model"):
        build({(0, 1): 1, (1, -1): 1000}, set()).model.with_window(core=4, buffer=2)


def test_a_damaged_model_is_refused_or_decodes() -> None:
    model = build({(0, 1): 1, (1, 2): 0, (0, 2): -3, (2, -1): 1000}, {(0, 1)}).model
    stored, refused = model.__getstate__(), 0
    for at, byte in itertools.product(range(len(stored)), (0, 1, 0x7F, 0xFF)):
        try:
            model.__setstate__(stored[:at] + bytes([byte]) + stored[at + 1 :])
            sg.Decoder(model).decode_batch(np.eye(3, dtype=np.uint8), return_gaps=True)
        except sg.Error:
            refused += 1
    assert len(stored) < refused < 4 * len(stored)


def test_a_cluster_gives_the_same_edges_and_gaps(cluster_file: Path) -> None:
    line, draw = np.eye(8, 9) + np.eye(8, 9, 1), np.random.default_rng(1)
    checks = np.hstack([np.kron(line, np.eye(9)), np.kron(np.eye(8), line.T)]).astype(np.uint8)
    weights = 1000 ** draw.random(145) * draw.choice([1, 1, 1, -1], 145)
    options = {"faults_matrix": np.arange(145)[None] < 9, "repetitions": 4}
    local = sg.Decoder(checks, weights, **options)
    shots = draw.random((300, local.num_detectors)) < 0.2
    predictions, gaps = local.decode_batch(shots, return_gaps=True)
    remote = sg.Decoder(checks, weights, cluster_file=cluster_file, **options)
    assert np.array_equal(remote.decode_batch(shots), predictions)

    cluster, events = sg.Cluster(cluster_file), np.pad(shots, ((0, 0), (0, 1)))
    cluster.open_producer("ratios", local.model).append_shots(events[:100])
    producer = cluster.open_producer("ratios", remote.model)
    producer.append_shots(events[producer.position.shot :])
    producer.close()
    with cluster.open_consumer("ratios", gaps=True) as consumer:
        for shot, gap, correction in zip(shots, gaps, consumer, strict=True):
            assert np.array_equal(correction.edges, local.decode_to_edges_array(shot))
            assert np.array_equal(correction.gaps, gap)
    cluster.delete_stream("ratios")


def test_a_stream_with_other_weights_is_not_resumed(cluster_file: Path) -> None:
    cluster = sg.Cluster(cluster_file)
    cluster.open_producer("close", build({(0, 1): 1, (1, -1): 2}, set()).model)
    with pytest.raises(sg.Error, match="exists with another model"):
        cluster.open_producer("close", build({(0, 1): 1, (1, -1): 1000}, set()).model)
    cluster.delete_stream("close")
