"""What scripts written for PyMatching use, checked against PyMatching."""

import pickle
from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path
from typing import Any

import numpy as np
import pymatching
import pytest
import stim
from scipy import sparse

import seamgrid as sg
from seamgrid.circuits import error_model, modular_memory

CIRCUIT = modular_memory(distance=3, rounds=6, p_bulk=0.003, p_seam=0.03)


def toric_checks(size: int) -> sparse.csc_matrix:
    ring, identity = sparse.csr_matrix(np.eye(size) + np.roll(np.eye(size), 1, axis=1)), sparse.eye(size)
    return sparse.hstack([sparse.kron(ring, identity), sparse.kron(identity, ring.T)], "csc", np.uint8)


def chain_checks(size: int) -> np.ndarray:
    return (np.eye(size) + np.eye(size, k=1)).astype(int)[:-1]


def edge_by_edge(library: Any) -> Any:
    matching = library.Matching()
    matching.add_boundary_edge(0, fault_ids={0}, weight=2.5, error_probability=0.1)
    matching.add_edge(1, 0, 1, 30)
    matching.add_edge(1, 0, 2, 20, merge_strategy="smallest-weight")
    matching.add_edge(1, 3, {3, 4}, 2, 0.1)
    matching.add_edge(3, 1, 5, 3, 0.2, merge_strategy="independent")
    matching.add_edge(3, 4, weight=1000)
    matching.add_edge(3, 4, 6, -1, merge_strategy="replace")
    matching.add_edge(4, 2, 7, 4)
    matching.add_edge(4, 2, 8, 1, merge_strategy="keep-original")
    matching.set_boundary_nodes({2})
    matching.ensure_num_fault_ids(12)
    return matching


BUILDS: dict[str, Callable[[Any], Any]] = {
    "error model": lambda library: library.Matching(error_model(CIRCUIT)),
    "dense": lambda library: library.Matching(chain_checks(7), np.arange(1.0, 8)),
    "sparse": lambda library: library.Matching.from_check_matrix(toric_checks(5), error_probabilities=0.1),
    "repeated": lambda library: library.Matching.from_check_matrix(
        chain_checks(5), weights=2, repetitions=4, timelike_weights=[1, 2, 3, 4], faults_matrix=np.eye(5)[:2]
    ),
    "virtual boundary": lambda library: library.Matching(chain_checks(5), use_virtual_boundary_node=True),
    "edge by edge": edge_by_edge,
}


def listed(matching: Any) -> dict[frozenset[int | None], Any]:
    return {
        frozenset((u, v)): (data["fault_ids"], pytest.approx((data["weight"], data["error_probability"])))
        for u, v, data in matching.edges()
    }


@pytest.mark.parametrize("build", BUILDS)
def test_graphs_and_single_errors_are_as_in_pymatching(build: str) -> None:
    ours, theirs = pickle.loads(pickle.dumps(BUILDS[build](sg))), BUILDS[build](pymatching)
    for name in ("num_nodes", "num_detectors", "num_edges", "num_fault_ids", "boundary"):
        assert getattr(ours, name) == getattr(theirs, name), name
    assert listed(ours) == {ends: (faults, data.expected) for ends, (faults, data) in listed(theirs).items()}

    shots = np.zeros((theirs.num_edges, theirs.num_nodes), np.uint8)
    for shot, (u, v, _) in zip(shots, theirs.edges(), strict=True):
        shot[[u] if v is None else [u, v]] = 1
    wanted, least = theirs.decode_batch(shots, return_weights=True)
    predictions, weights = ours.decode_batch(shots, return_weights=True, enable_correlations=False)
    assert np.array_equal(predictions, wanted)
    assert np.all(weights > least - 1e-3)
    assert np.mean(np.isclose(weights, least, atol=1e-3)) > 0.9
    packed = ours.decode_batch(
        np.packbits(shots, axis=1, bitorder="little"),
        bit_packed_shots=True,
        bit_packed_predictions=True,
        enable_correlations=False,
    )
    assert np.array_equal(packed, np.packbits(wanted, axis=1, bitorder="little"))


@pytest.mark.parametrize(("size", "repetitions"), [(9, 9), (48, 1)], ids=["noisy checks", "4,608 fault ids"])
def test_a_toric_codes_corrections_are_valid_and_nearly_the_lightest(size: int, repetitions: int) -> None:
    checks, random = toric_checks(size), np.random.default_rng(1)
    ours, theirs = (library.Matching(checks, repetitions=repetitions) for library in (sg, pymatching))
    weights = []
    for _ in range(30):
        errors = np.cumsum(random.random((checks.shape[1], repetitions)) < 0.015, axis=1) % 2
        measured = checks @ errors % 2
        measured[:, :-1] ^= random.random((checks.shape[0], repetitions - 1)) < 0.015
        syndrome = np.diff(measured, axis=1, prepend=0) % 2
        correction, weight = ours.decode(syndrome, return_weight=True)
        assert np.array_equal(checks @ correction % 2, measured[:, -1])
        assert weight == len(ours.decode_to_edges_array(syndrome))
        weights.append((weight, theirs.decode(syndrome, return_weight=True)[1]))
    assert 1 <= np.divide(*np.sum(weights, axis=0)) < 1.05


def test_a_change_reaches_the_next_decode_and_bad_edges_change_nothing() -> None:
    matching = sg.Matching(stim.DetectorErrorModel("error(0.1) D0 L0\nerror(0.2) D0 D1"))
    assert matching.decode([1, 0]) == [1]
    matching.add_boundary_edge(1, weight=0.1)
    assert matching.decode([1, 0]) == [0]
    for arguments in ((0, 1), (0, -2), (0, 2, -3), (0, 2, None, np.nan)):
        with pytest.raises(sg.Error):
            matching.add_edge(*arguments)
    assert (matching.num_edges, matching.num_nodes) == (3, 2)
    for matrix in ([[1], [1], [1]], [[2]], [1, 1]):
        with pytest.raises(sg.Error, match="check matrix"):
            sg.Matching(matrix)


def test_weights_are_those_that_a_file_had_when_it_was_read(tmp_path: Path) -> None:
    (path := tmp_path / "dem").write_bytes(b"\xef\xbb\xbferror(0.1) D0 # \xe9\rerror(0.1) D1\r\n")
    edited, deleted = (sg.Matching.from_detector_error_model_file(path) for _ in range(2))
    path.write_text("error(0.10001) D0\nerror(0.10001) D1")  # This compiles to the same bytes.
    assert edited.get_boundary_edge_data(1)["error_probability"] == 0.1
    path.unlink()
    assert deleted.edges() == edited.edges()


def test_other_sources(tmp_path: Path) -> None:
    assert sg.__version__ == version("seamgrid")
    error_model(CIRCUIT).to_file(tmp_path / "dem")
    from_file, stale = (sg.Matching.from_detector_error_model_file(tmp_path / "dem") for _ in range(2))
    assert from_file.num_edges == sg.Matching(CIRCUIT).num_edges
    (tmp_path / "dem").write_text("error(0.1) D0")
    assert stale.edges() == from_file.edges()
    with pytest.raises(sg.Error, match="no weights"):
        sg.Matching(stale.model).edges()


def test_faults_past_the_most_observables_and_weights_are_pymatchings_after_an_edit_and_a_pickle() -> None:
    columns = 4101
    checks = sparse.diags([1, 1], [0, 1], shape=(columns - 1, columns), dtype=np.uint8).tocsc()
    draw = np.random.default_rng(1)
    shots = (draw.random((20, columns)) < 0.02).astype(np.uint8) @ checks.T % 2
    shots[0] = 0
    shots[1] = np.arange(columns - 1) < 2
    weights = draw.uniform(1, 2, columns)
    ours, theirs = sg.Matching(checks, weights), pymatching.Matching(checks, weights)
    for packed in (False, True):
        expected = theirs.decode_batch(shots, return_weights=True)
        for decoder in (ours, pickle.loads(pickle.dumps(ours))):
            faults, sums = decoder.decode_batch(shots, return_weights=True, bit_packed_predictions=packed)
            bits = np.unpackbits(faults, axis=1, count=columns, bitorder="little") if packed else faults
            assert np.array_equal(bits, expected[0])
            assert sums == pytest.approx(expected[1], rel=1e-5)
        for edited in (ours, theirs):
            edited.add_edge(0, 1, fault_ids={7, 4100}, weight=1.25, merge_strategy="replace")
