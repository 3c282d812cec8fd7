"""Graphs that are built or edited in Python keep their weights and their observables."""

import functools
import math
import pickle
import random

import numpy as np
import pymatching
import pytest
import stim

import seamgrid as sg
from seamgrid.circuits import modular_memory


def ladder(along: float, across: float, *, length: int = 24) -> sg.Decoder:
    """Rows between two boundaries, with a rung between every other pair of nodes."""
    graph = sg.Decoder()
    for first in (0, length):
        graph.add_boundary_edge(first, 0, along)
        graph.add_boundary_edge(first + length - 1, None, along)
        for node in range(first, first + length - 1):
            graph.add_edge(node, node + 1, None, along)
    for node in range(0, length, 2):
        graph.add_edge(node, node + length, None, across)
    return graph


def corrected(graph: sg.Decoder, *defects: int) -> list[list[int]]:
    syndrome = np.zeros(graph.num_nodes, np.uint8)
    syndrome[list(defects)] = 1
    return graph.decode_to_edges_array(syndrome).tolist()


@pytest.mark.parametrize("unit", [0.001, 1, 1000])
@pytest.mark.parametrize("ratio", [5, 7])
def test_a_heavy_edge_is_taken_where_it_is_the_lightest_correction(unit, ratio):
    graph = ladder(unit, ratio * unit)
    assert corrected(graph, 12, 36) == [[12, 36]]
    assert corrected(graph, 0, 24) == [[0, -1], [24, -1]]


@pytest.mark.parametrize("forbidden", [100, 1000, 1e9])
def test_forbidden_edges_flatten_no_others(forbidden):
    graph = sg.Decoder()
    graph.add_boundary_edge(0, 0, 6)
    graph.add_edge(0, 1, None, 1.4)
    graph.add_boundary_edge(1, None, 1.4)
    for node in range(2, 8):
        graph.add_boundary_edge(node, None, forbidden)
    assert corrected(graph, 0, 5) == [[0, 1], [1, -1], [5, -1]]


@pytest.mark.parametrize(
    ("share", "chance", "weight"),
    [(0.15, 0.45, 0.2), (0.3, 0.5, 1e-9), (0.15, 0, 1e6), (0.5, 0, 1e6), (0.15, 0, 100), (0.5, 1e-6, 13.8)],
)
def test_special_edges_decode_about_as_in_pymatching_in_any_unit(share, chance, weight):
    line = np.eye(8, 9) + np.eye(8, 9, 1)
    checks = np.hstack([np.kron(line, np.eye(9)), np.kron(np.eye(8), line.T)]).astype(np.uint8)
    faults = (np.arange(checks.shape[1]) < 9).astype(np.uint8)[None]
    draw = np.random.default_rng(1)
    is_special, ordinary = draw.random(faults.size) < share, 10 ** draw.uniform(-2.5, -0.5, faults.size)
    weights = np.where(is_special, weight, np.log(1 / ordinary - 1))
    flips = (draw.random((5000, faults.size)) < np.where(is_special, chance, ordinary)).astype(np.uint8)

    def errors(module, unit):
        decoder = module.Matching.from_check_matrix(checks, unit * weights, faults_matrix=faults)
        return (decoder.decode_batch(flips @ checks.T % 2) != flips @ faults.T % 2).sum()

    assert errors(sg, 2**-20) == errors(sg, 1) == errors(sg, 2**7) <= 1.5 * errors(pymatching, 1) + 15


@pytest.mark.parametrize("exponents", [(-4, -1.3), (-2, -2)], ids=["unequal", "equal"])
@pytest.mark.parametrize("least", [0.45, 0.48, 0.499])
def test_soft_erasures_forbid_no_ordinary_edge(least, exponents):
    line = np.eye(14, 15) + np.eye(14, 15, 1)
    checks = np.hstack([np.kron(line, np.eye(15)), np.kron(np.eye(14), line.T)]).astype(np.float32)
    faults = (np.arange(checks.shape[1]) < 15).astype(np.uint8)[None]
    errors = np.zeros(2, int)
    for draw in map(np.random.default_rng, range(6)):
        erased, ordinary = draw.uniform(least, 0.5, faults.size), 10 ** draw.uniform(*exponents, faults.size)
        chances = np.where(draw.random(faults.size) < 0.44, erased, ordinary)
        flips = (draw.random((1000, faults.size)) < chances).astype(np.float32)
        events, truth = (flips @ checks.T % 2).astype(np.uint8), flips @ faults.T % 2
        for index, module in enumerate((sg, pymatching)):
            decoder = module.Matching.from_check_matrix(
                checks.astype(np.uint8), np.log(1 / chances - 1), faults_matrix=faults
            )
            errors[index] += (decoder.decode_batch(events) != truth).sum()
    assert errors[0] <= 1.4 * errors[1] + 20


@pytest.mark.parametrize("unit", [1, 2**7])
def test_long_paths_of_soft_erasures_stay_cheap(unit):
    line = np.eye(34, 35) + np.eye(34, 35, 1)
    checks = np.hstack([np.kron(line, np.eye(35)), np.kron(np.eye(34), line.T)]).astype(np.float32)
    faults = (np.arange(checks.shape[1]) < 35).astype(np.uint8)[None]
    errors = np.zeros(2, int)
    for draw in map(np.random.default_rng, range(8)):
        chances = np.where(draw.random(faults.size) < 0.47, draw.uniform(0.49, 0.5, faults.size), 0.001)
        flips = (draw.random((500, faults.size)) < chances).astype(np.float32)
        events, truth = (flips @ checks.T % 2).astype(np.uint8), flips @ faults.T % 2
        for index, module in enumerate((sg, pymatching)):
            decoder = module.Matching.from_check_matrix(
                checks.astype(np.uint8), unit * np.log(1 / chances - 1), faults_matrix=faults
            )
            errors[index] += (decoder.decode_batch(events) != truth).sum()
    assert errors[0] <= 1.4 * errors[1] + 20


@pytest.mark.parametrize(("erased", "marked"), [(0, 1), (1e-3, 1), (0, 20)])
def test_pure_erasure_that_holds_no_logical_path_is_always_corrected(erased, marked):
    line = np.eye(34, 35) + np.eye(34, 35, 1)
    checks = np.hstack([np.kron(line, np.eye(35)), np.kron(np.eye(34), line.T)]).astype(np.float32)
    faults = (np.arange(checks.shape[1]) < 35).astype(np.uint8)[None]
    for draw in map(np.random.default_rng, (1, 3, 5, 7)):
        is_erased = draw.random(faults.size) < 0.47
        weights = np.where(is_erased, erased, np.where(draw.random(faults.size) < 0.1, marked, 1))
        flips = (is_erased & (draw.random((200, faults.size)) < 0.5)).astype(np.float32)
        events, truth = (flips @ checks.T % 2).astype(np.uint8), flips @ faults.T % 2
        for module in pymatching, sg:
            decoder = module.Matching.from_check_matrix(
                checks.astype(np.uint8), weights, faults_matrix=faults
            )
            assert (decoder.decode_batch(events) != truth).sum() == 0, module.__name__


def test_an_error_model_with_equal_erasures_decodes_about_as_in_pymatching():
    line = np.eye(24, 25) + np.eye(24, 25, 1)
    checks = np.hstack([np.kron(line, np.eye(25)), np.kron(np.eye(24), line.T)])
    targets = [" ".join(f"D{node}" for node in np.flatnonzero(column)) for column in checks.T]
    errors = np.zeros(2, int)
    for draw in map(np.random.default_rng, range(10)):
        chances = np.where(draw.random(len(targets)) < 0.42, 0.5, 0.005)
        text = "\n".join(f"error({chances[i]}) {each}" + " L0" * (i < 25) for i, each in enumerate(targets))
        flips = (draw.random((500, len(targets))) < chances).astype(float)
        events, truth = (flips @ checks.T % 2).astype(np.uint8), flips[:, :25].sum(axis=1, keepdims=True) % 2
        for index, module in enumerate((sg, pymatching)):
            decoder = module.Matching.from_detector_error_model(stim.DetectorErrorModel(text))
            errors[index] += (decoder.decode_batch(events) != truth).sum()
    assert errors[0] <= 1.4 * errors[1] + 20


@pytest.mark.parametrize("erased", [0, 0.3])
@pytest.mark.parametrize("heaviest", [100, 1000])
def test_a_tail_of_heavy_weights_flattens_no_light_ones(heaviest, erased):
    line = np.eye(6, 7) + np.eye(6, 7, 1)
    checks = np.hstack([np.kron(line, np.eye(7)), np.kron(np.eye(6), line.T)]).astype(np.uint8)
    faults = (np.arange(85) < 7).astype(np.uint8)[None]
    errors = np.zeros(2, int)
    for draw in map(np.random.default_rng, range(30)):
        weights = np.exp(draw.uniform(math.log(0.3), math.log(heaviest), 85)) * (draw.random(85) >= erased)
        flips = (draw.random((2000, 85)) < 1 / (1 + np.exp(np.minimum(weights, 600)))).astype(np.uint8)
        for index, module in enumerate((sg, pymatching)):
            decoder = module.Matching.from_check_matrix(checks, weights, faults_matrix=faults)
            errors[index] += (decoder.decode_batch(flips @ checks.T % 2) != flips @ faults.T % 2).sum()
    assert errors[0] <= 1.4 * errors[1] + 20


def errors_of_both(checks, faults, weights):
    """Seamgrid's and PyMatching's, in the same 3,000 shots. The weights are log-odds."""
    flips = (np.random.default_rng(1).random((3000, len(weights))) < 1 / (1 + np.exp(weights))).astype(float)
    events, truth = (flips @ checks.T % 2).astype(np.uint8), flips @ faults.T % 2
    decoders = (
        each.Matching.from_check_matrix(checks, weights, faults_matrix=faults) for each in (sg, pymatching)
    )
    return [(decoder.decode_batch(events) != truth).any(axis=1).sum() for decoder in decoders]


@pytest.mark.parametrize("spread", [0, 0.2])
@pytest.mark.parametrize(("chance", "bias"), [(0.3, 1000), (0.2, 10_000), (0.35, 10_000)])
def test_a_biased_code_keeps_the_ratio_of_its_two_weights(chance, bias, spread):
    """The XZZX code on a torus of 11 by 12, whose likely errors join the checks in one ring."""
    same, qubits = np.eye(132, dtype=np.uint8), np.arange(132)
    checks = np.hstack([same + np.roll(same, step, axis=0) for step in (1, 11)])
    faults = np.array([np.r_[qubits >= 131, qubits >= 121], np.repeat([0, 1], 132)], np.uint8)
    weights = np.log(1 / np.repeat([chance, chance / bias], 132) - 1)
    weights *= np.exp(np.random.default_rng(2).uniform(-spread, spread, 264))
    ours, theirs = errors_of_both(checks, faults, weights)
    assert ours <= 1.5 * theirs + 20


@pytest.mark.parametrize("marked", [0.02, 0.2])
def test_heavy_marks_make_no_erasure_costly(marked):
    line, between = np.eye(6, 7) + np.eye(6, 7, 1), np.eye(5, 4) + np.eye(5, 4, -1)
    plane = np.hstack([np.kron(line, np.eye(7)), np.kron(np.eye(6), line.T)])
    checks = np.hstack([np.kron(np.eye(5), plane), np.kron(between, np.eye(42))]).astype(np.uint8)
    faults = np.r_[np.tile(np.arange(85) < 7, 5), np.zeros(168)].astype(np.uint8)[None]
    weights = np.random.default_rng(2).choice([0, 3.8, 85], 593, p=[0.08, 0.92 - marked, marked])
    ours, theirs = errors_of_both(checks, faults, weights)
    assert ours <= 1.4 * theirs + 20


def planar_code(d):
    """Its checks, and how far each edge lies from the side that the first d reach."""
    line = np.eye(d - 1, d) + np.eye(d - 1, d, 1)
    checks = np.hstack([np.kron(line, np.eye(d)), np.kron(np.eye(d - 1), line.T)]).astype(np.uint8)
    return checks, np.r_[np.arange(d * d) // d, np.arange((d - 1) ** 2) // (d - 1) + 0.5]


def errors_in_draws(checks, faults, draw_weights, *, names_faults=True):
    """Seamgrid's and PyMatching's, for ten draws of log-odds."""
    errors, options = np.zeros(2, int), {"faults_matrix": faults} if names_faults else {}
    for draw in map(np.random.default_rng, range(10)):
        weights = draw_weights(draw)
        flips = (draw.random((3000, len(weights))) < 1 / (1 + np.exp(weights))).astype(np.float32)
        events, truth = (flips @ checks.T % 2).astype(np.uint8), flips @ faults.T % 2
        for index, module in enumerate((sg, pymatching)):
            found = module.Matching.from_check_matrix(checks, weights, **options).decode_batch(events)
            errors[index] += ((found if names_faults else found @ faults.T % 2) != truth).sum()
    return errors


@pytest.mark.parametrize("names_faults", [True, False])
def test_a_good_code_beside_a_noisy_one_keeps_its_ratios(names_faults):
    checks = np.zeros((170, 192), np.uint8)
    checks[:20, :41], checks[20:, 41:] = planar_code(5)[0], np.eye(150, 151) + np.eye(150, 151, 1)

    def draw_weights(draw):
        chances = np.r_[10 ** draw.uniform(-3, -0.7, 41), np.full(151, 0.4)]
        return np.log(1 / np.where(draw.random(192) < 0.05, 0.5, chances) - 1)

    faults = (np.arange(192) < 5).astype(np.uint8)[None]
    ours, theirs = errors_in_draws(checks, faults, draw_weights, names_faults=names_faults)
    assert ours <= 1.5 * theirs + 20


@pytest.mark.parametrize("names_faults", [True, False])
@pytest.mark.parametrize("bulk", [0.007, 0.4])
def test_a_heavy_seam_keeps_its_ratios(bulk, names_faults):
    checks, row = planar_code(11)

    def draw_weights(draw):
        return np.where(abs(row - 5.5) < 1, 2 * 7.5 ** draw.random(row.size), bulk)

    faults = (row == 0).astype(np.uint8)[None]
    ours, theirs = errors_in_draws(checks, faults, draw_weights, names_faults=names_faults)
    assert ours <= 1.4 * theirs + 20


@pytest.mark.parametrize("names_faults", [True, False])
def test_a_heavy_seam_on_a_torus_keeps_its_ratios(names_faults):
    ring = np.eye(9) + np.roll(np.eye(9), 1, axis=0)
    checks = np.hstack([np.kron(ring, np.eye(9)), np.kron(np.eye(9), ring)]).astype(np.uint8)
    row = np.r_[np.arange(81) // 9, np.arange(81) // 9 - 0.5]

    def draw_weights(draw):
        return np.where(abs(row - 4.5) < 1, 2 * 7.5 ** draw.random(row.size), 0.007)

    ours, theirs = errors_in_draws(
        checks, (row == 0).astype(np.uint8)[None], draw_weights, names_faults=names_faults
    )
    assert ours <= 1.4 * theirs + 20


def test_a_noisy_neighbour_flattens_no_good_code():
    """One heavy edge joins a patch of distance 9 to one of distance 3."""
    checks = np.zeros((78, 159), np.uint8)
    checks[:72, :145], checks[72:, 145:158], checks[71:73, 158] = planar_code(9)[0], planar_code(3)[0], 1
    faults = np.array([np.arange(159) < 9, abs(np.arange(159) - 146) <= 1], np.uint8)
    draw = np.random.default_rng(2)
    weights = np.r_[draw.choice([2, 3, 7], 145), np.full(13, 0.4), 15]
    flips = (draw.random((100_000, 159), np.float32) < 1 / (1 + np.exp(weights))).astype(np.float32)
    events, truth = (flips @ checks.T % 2).astype(np.uint8), flips @ faults[0] % 2
    ours, theirs = (
        (each.Matching(checks, weights, faults_matrix=faults).decode_batch(events)[:, 0] != truth).sum()
        for each in (sg, pymatching)
    )
    assert ours <= 1.8 * theirs


def test_edges_that_happen_beside_a_noisy_seam_need_no_last_resort():
    """Its gaps would be 0."""
    checks, row = planar_code(9)
    weights = np.where((row % 1 == 0) & (np.arange(row.size) % 9 == 4), 1.5, 6)
    weights[-1] = 1e6
    decoder = sg.Decoder(checks, weights, faults_matrix=(row == 0)[None])
    assert (decoder.decode_batch(checks.T[:-1], return_gaps=True)[1] > 0).all()


@pytest.mark.parametrize("weights", [[1], [7.3], [1, 2], [1, 3, 3], [2, 3, -5]])
def test_close_weights_give_the_model_that_the_second_release_stored(weights):
    weights = np.resize(np.array(weights, float), 120).tolist()
    scale = math.log(99) / float(np.median(np.abs([weight for weight in weights if weight])))
    graph, lines = sg.Decoder(), []
    for node, weight in enumerate(weights):
        graph.add_edge(node, node + 1, 0, weight)
        lines.append(f"error({1 / (1 + math.exp(scale * weight))!r}) D{node} D{node + 1} L0")
    assert pickle.dumps(graph.model) == pickle.dumps(sg.Model.from_detector_error_model("\n".join(lines)))


@pytest.mark.parametrize(("count", "light"), [(8, 0.11), (60, 0)])
def test_a_class_of_light_edges_keeps_its_ratio(count, light):
    """The light path to the boundary is longer than the heavy edge, and weighs less."""
    graph = sg.Decoder()
    for node in range(count - 1):
        graph.add_edge(node, node + 1, None, light)
    graph.add_boundary_edge(count - 1, None, light)
    for node in 0, *range(count, 3 * count):
        graph.add_boundary_edge(node, None, 1)
    assert len(corrected(graph, 0)) == count


def test_the_largest_float_is_a_heavy_weight():
    decoder = sg.Decoder(np.eye(4, 5) + np.eye(4, 5, 1), [1.79e308, 1.79e308, 1, 0, 5])
    assert decoder.decode([0, 1, 0, 0]).tolist() == [0, 0, 1, 1, 1]


def test_the_order_of_its_edges_changes_no_graphs_model():
    checks, row = planar_code(7)
    draw = np.random.default_rng(1)
    weights, faults = 1000 ** draw.random(row.size), (row == 0)[None]
    models = {
        pickle.dumps(sg.Decoder(checks[:, order], weights[order], faults_matrix=faults[:, order]).model)
        for order in (draw.permutation(row.size) for _ in range(5))
    }
    assert len(models) == 1


def test_a_doubtful_leap_keeps_signs_and_far_heavier_marks():
    graph = sg.Decoder()
    for node in range(40):
        graph.add_edge(node, node + 1, None, 1 + node % 2 * 4)
    for node in range(41, 100):
        graph.add_boundary_edge(node, None, 100)
    graph.add_edge(41, 42, None, 1e6)
    graph.add_boundary_edge(0, None, -0.1)
    graph.add_edge(0, 100, None, -0.1)
    graph.add_boundary_edge(100, None, 0.1)
    negative_loop = [[0, -1], [0, 100], [100, -1]]
    assert sorted(corrected(graph, 41, 42)) == sorted([*negative_loop, [41, -1], [42, -1]])


@pytest.mark.parametrize("never", [100, 1000, 10_000])
def test_a_majority_of_forbidden_edges_among_the_others_flattens_none(never):
    line = np.eye(8, 9) + np.eye(8, 9, 1)
    checks = np.hstack([np.kron(line, np.eye(9)), np.kron(np.eye(8), line.T)]).astype(np.uint8)
    faults = (np.arange(145) < 9).astype(np.uint8)[None]
    draw = np.random.default_rng(1)
    chances = np.where(draw.random(81) < 0.6, 0.2, 0.003)
    flips = (draw.random((5000, 5, 145)) < np.concatenate([chances, np.zeros(64)])).astype(np.uint8)
    events, truth = (flips @ checks.T % 2).reshape(5000, -1), flips.sum(axis=1) @ faults.T % 2
    weights = np.concatenate([np.log(1 / chances - 1), np.full(64, never)])

    def errors(module, unit=1):
        decoder = module.Matching.from_check_matrix(
            checks, unit * weights, repetitions=5, timelike_weights=unit * never, faults_matrix=faults
        )
        return (decoder.decode_batch(events) != truth).sum()

    assert errors(sg, 2**-10) == errors(sg) <= 1.5 * errors(pymatching) + 15


@pytest.mark.parametrize("chance", [0.1, 0.2, 0.3, 0.4, 0.6, 0.7, 0.8, 0.9])
def test_an_edit_keeps_an_observable_that_is_a_toss_up(chance):
    for count in 200, 201:
        decoder = sg.Decoder("error(0.1) D0 L1\n" + f"error({chance}) L0\n" * count)
        before = decoder.decode([0]).tolist()
        decoder.set_boundary_nodes([])
        assert decoder.decode([0]).tolist() == before


@pytest.mark.parametrize(
    "weights", [(2, 3), (-2, 3), (2000, 3000), (40, -40), (-40, -40), (0, 5), (-3, -900)]
)
def test_independent_edges_merge_as_in_pymatching(weights):
    def merged(module):
        graph = module.Matching()
        for weight in weights:
            graph.add_edge(0, 1, weight=weight, merge_strategy="independent")
        return graph.get_edge_data(0, 1)["weight"]

    assert math.isclose(merged(sg), merged(pymatching), rel_tol=1e-9, abs_tol=1e-12)


def test_an_edit_changes_no_prediction_of_a_model_with_parallel_edges():
    chance = random.Random(1)
    shots = np.array([[shot >> bit & 1 for bit in range(4)] for shot in range(16)], np.uint8)
    for _ in range(200):
        lines = [f"error({chance.uniform(0.01, 0.1)}) D{node}" for node in range(4)]
        for _ in range(10):
            piece = " ".join(f"D{node}" for node in chance.sample(range(4), chance.randint(1, 2)))
            flips = chance.choice(["", " L0", " L1", " ^ L0", " L0 ^ D3 ^ D3 L1"])
            lines.append(f"error({chance.uniform(0.001, 0.3)}) {piece}{flips}")
        lines.append(f"error({chance.choice([0.1, 0.9])}) L1")
        decoder = sg.Decoder("\n".join(lines), rule="plain")
        before = decoder.decode_batch(shots)
        decoder.ensure_num_fault_ids(3)
        assert np.array_equal(decoder.decode_batch(shots)[:, :2], before), lines


def test_an_edit_keeps_the_rounds_of_a_circuit():
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=5,
        rounds=100,
        before_round_data_depolarization=0.1,
        before_measure_flip_probability=0.03,
    )
    decoder = sg.Decoder(circuit, rule="plain")
    shots = circuit.compile_detector_sampler(seed=1).sample(1000)
    before, predictions = decoder.model, decoder.decode_batch(shots)
    decoder.ensure_num_fault_ids(2)
    assert (decoder.model.rounds, decoder.model.buffer) == (before.rounds, before.buffer)
    assert np.array_equal(decoder.decode_batch(shots)[:, :1], predictions)


SEAM = modular_memory(distance=5, rounds=20, p_bulk=0.003, p_seam=0.05)


def replace_edges(decoder, edges, factor):
    for u, v, data in edges:
        add = decoder.add_boundary_edge if v is None else functools.partial(decoder.add_edge, node2=v)
        add(u, fault_ids=data["fault_ids"], weight=factor * data["weight"], merge_strategy="replace")


@pytest.mark.parametrize(
    "edit",
    [
        lambda decoder: replace_edges(decoder, decoder.edges()[100:101], 1),
        lambda decoder: replace_edges(decoder, decoder.edges()[100:101], math.inf),
        lambda decoder: replace_edges(decoder, decoder.edges(), 1.03),
        lambda decoder: replace_edges(decoder, decoder.edges(), 0.97),
        lambda decoder: decoder.set_boundary_nodes([decoder.num_nodes]),
    ],
    ids=["one edge", "one forbidden", "all heavier", "all lighter", "a new boundary node"],
)
def test_correlations_that_are_asked_for_are_not_dropped(edit):
    events, flips = SEAM.compile_detector_sampler(seed=2).sample(20_000, separate_observables=True)
    decoder = sg.Decoder(SEAM, enable_correlations=True)

    def errors(correlated):
        return (decoder.decode_batch(events, enable_correlations=correlated) != flips).sum()

    before = errors(True)
    edit(decoder)
    assert errors(True) < 1.1 * before < errors(False)


def test_correlations_outlive_a_detector_that_becomes_the_boundary():
    events, flips = SEAM.compile_detector_sampler(seed=2).sample(20_000, separate_observables=True)
    decoder = sg.Decoder(SEAM)
    decoder.set_boundary_nodes([0])
    correlated, plain = (
        (decoder.decode_batch(events, enable_correlations=on) != flips).sum() for on in (True, False)
    )
    assert correlated < 0.75 * plain


def test_an_edited_edge_of_a_joint_error_has_the_weight_that_it_was_given():
    text = "error(0.1) D0 L0 ^ D2\nerror(0.02) D0 D1\nerror(0.3) D1\nerror(0.01) D2 D3\nerror(0.01) D3"
    for weight, flips in (0.5, 1), (4, 1), (5.5, 0), (math.inf, 0), (-1, 1):
        decoder = sg.Decoder(text, rule="plain")
        decoder.add_boundary_edge(0, 0, weight, merge_strategy="replace")
        assert decoder.decode_to_edges_array([0, 0, 1, 0]).tolist()[-1] == [2, -1]
        assert decoder.decode([1, 0, 0, 0]).tolist() == [flips]


@pytest.mark.parametrize("rule", ["plain", "correlated"])
def test_an_edit_keeps_the_gaps_of_parallel_edges(rule):
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=2, rounds=3, after_clifford_depolarization=0.01
    )
    events, decoder = circuit.compile_detector_sampler(seed=1).sample(2000), sg.Decoder(circuit, rule=rule)
    _, before = decoder.decode_batch(events, return_gaps=True)
    for u, v, data in decoder.edges():
        add = decoder.add_boundary_edge if v is None else functools.partial(decoder.add_edge, v)
        add(u, **data, merge_strategy="replace")
    predictions, gaps = decoder.decode_batch(events, return_gaps=True)
    assert np.array_equal(gaps, before)
    for shot, (prediction,) in zip(events, predictions, strict=True):
        edges = decoder.decode_to_edges_array(shot)
        assert prediction == sum(len(decoder.get_edge_data(*edge)["fault_ids"]) for edge in edges) % 2


@pytest.mark.parametrize("weight", [1, -1])
@pytest.mark.parametrize("strategy", ["smallest-weight", "independent", "keep-original", "replace"])
def test_parallel_columns_with_other_faults_bound_the_gap(strategy, weight):
    decoder = sg.Decoder([[1, 1, 1, 1]], weight, faults_matrix=[[1, 1, 0, 0]], merge_strategy=strategy)
    assert np.isfinite(decoder.decode_batch([[0], [1]], return_gaps=True)[1]).all()


def test_edges_to_two_boundary_nodes_bound_the_gap():
    decoder = sg.Decoder()
    decoder.add_edge(0, 1, 0, 1)
    decoder.add_edge(0, 2, None, 2)
    decoder.set_boundary_nodes({1, 2})
    predictions, gaps = decoder.decode_batch([[0], [1]], return_gaps=True)
    assert (predictions.tolist(), gaps[0, 0]) == ([[0], [1]], pytest.approx(3 * gaps[1, 0], rel=0.1))
    assert np.isfinite(gaps).all()
    decoder.add_edge(0, 3, None, 10)
    assert np.isfinite(decoder.decode_batch([[0] * 4], return_gaps=True)[1]).all()


@pytest.mark.parametrize("strategy", ["smallest-weight", "independent", "keep-original"])
def test_a_model_of_ratios_has_an_infinite_gap_just_if_no_errors_defeat_it(strategy):
    random, errors = np.random.default_rng(1), np.arange(128)[:, None] >> np.arange(7) & 1
    finite = 0
    for _ in range(100):
        checks = np.array([np.isin(range(4), random.integers(4, size=2)) for _ in range(7)], int).T
        faults, weights = random.random((2, 7)) < 0.2, random.permutation([0, 1, -2, 3, 10, 50, 1e30])
        decoder = sg.Decoder(
            checks, weights, faults_matrix=faults, merge_strategy=strategy, use_virtual_boundary_node=True
        )
        shots = errors @ checks.T % 2
        can_fail = (errors[~shots.any(axis=1)] @ faults.T % 2).any(axis=0)
        _, gaps = sg.Decoder(decoder.model).decode_batch(shots, return_gaps=True)
        assert (np.isfinite(gaps) == can_fail).all()
        finite += can_fail.sum()
    assert 50 < finite < 190


def test_a_rivals_gap_by_ratios_is_that_of_a_path_as_heavy():
    rival, path = (
        sg.Decoder(checks, [1, 7, 10, 0], faults_matrix=[[1, 0, 0, 0]], use_virtual_boundary_node=True)
        for checks in ([[1, 1, 0, 0], [0, 0, 1, 0], [0, through, 0, 1]] for through in (0, 1))
    )
    shots = [[0, 0, 0], [1, 0, 0]]
    assert np.array_equal(*(each.decode_batch(shots, return_gaps=True)[1] for each in (rival, path)))
