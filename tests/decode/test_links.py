"""Slow and lossy links: their circuits, and the rules on them."""

from pathlib import Path

import numpy as np
import pymatching
import pytest
import stim

from decode.test_decode_rule import compare
from harness import seamgrid as run
from seamgrid import Decoder, Error
from seamgrid._core import deciding_version
from seamgrid.circuits import error_model, modular_memory
from seamgrid.sinter import decoders
from variants import memory, with_false_alarms


def links(distance: int, every: int, loss: float, rounds: int = 13, **more: object) -> stim.Circuit:
    settings = {"p_bulk": 0.001, "p_seam": 0.1, "seam": "teleported"} | more
    return modular_memory(distance=distance, rounds=rounds, link_every=every, p_link_loss=loss, **settings)


def heralds_of(circuit: stim.Circuit) -> list[int]:
    """A herald lies midway between two qubits."""
    return [detector for detector, place in circuit.get_detector_coordinates().items() if place[0] % 1]


@pytest.mark.parametrize("basis", "XZ")
@pytest.mark.parametrize("seam", ["direct", "teleported"])
@pytest.mark.parametrize(("every", "rounds"), [(1, 3), (3, 1), (3, 3), (3, 7), (4, 11)])
def test_links_keep_the_distance_and_are_used_as_often_as_asked(
    every: int, rounds: int, seam: str, basis: str
) -> None:
    circuit = links(4, every, 0.1, rounds, modules=(2, 2), seam=seam, basis=basis)
    assert len(circuit.shortest_graphlike_error()) == 8
    uses = len(range(0, rounds, every))
    assert len(heralds_of(circuit)) == uses * len(heralds_of(links(4, 1, 0.1, 1, modules=(2, 2))))
    assert Decoder(circuit).model.rounds == uses


@pytest.mark.parametrize("seam", ["direct", "teleported"])
def test_only_a_pair_that_is_lost_with_a_herald_does_harm(seam: str) -> None:
    circuit = links(3, 2, 0.05, 3, p_bulk=0, p_seam=0, seam=seam)
    events = circuit.compile_detector_sampler(seed=1).sample(20_000)
    heralds = events[:, heralds_of(circuit)]
    assert heralds.mean() == pytest.approx(0.05, rel=0.05)
    assert not events[~heralds.any(axis=1)].any()
    assert events.sum() > 1.5 * heralds.sum()


@pytest.mark.parametrize("keys", [{"link_every": 0}, {"p_link_loss": -0.1}, {"p_link_loss": 1.5}])
def test_impossible_links_are_refused(keys: dict[str, float]) -> None:
    with pytest.raises(ValueError, match=next(iter(keys))):
        modular_memory(distance=3, rounds=3, p_bulk=0.001, **keys)


@pytest.mark.parametrize(("every", "loss"), [(1, 0.15), (3, 0), (3, 0.15)])
def test_the_edges_are_those_of_the_rules_pages(tmp_path: Path, every: int, loss: float) -> None:
    compare(tmp_path, error_model(links(3, every, loss, 14 * every, p_bulk=0.004)), window=(4, 2))


@pytest.mark.parametrize("grid", ["1x1x3", "2x2x2"])
def test_a_grid_gives_the_references_edges(tmp_path: Path, grid: str) -> None:
    circuit = links(5, 3, 0.15, 120, p_bulk=0.003)
    error_model(circuit).to_file(tmp_path / "m.dem")
    circuit.compile_detector_sampler(seed=1).sample_write(20, filepath=tmp_path / "in.01", format="01")
    flags = ["--dem", tmp_path / "m.dem", "--in", tmp_path / "in.01", "--in_format", "01"]
    for name, way in (("reference", ["--reference"]), ("grid", ["--grid", grid])):
        run("predict", *flags, *way, "--edges_out", tmp_path / name)
    assert (tmp_path / "grid").read_text() == (tmp_path / "reference").read_text()


@pytest.mark.parametrize(("loss", "p_seam", "most"), [(0.1, 0.1, 1.2), (0, 0.16, 1.3)])
def test_errors_on_slow_links_beside_correlated_pymatchings(loss: float, p_seam: float, most: float) -> None:
    circuit = links(9, 4, loss, 17, p_seam=p_seam)
    dem = error_model(circuit)
    events, flips = circuit.compile_detector_sampler(seed=1).sample(30_000, separate_observables=True)
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    theirs = (matching.decode_batch(events, enable_correlations=True) != flips).sum()
    ours = {
        rule: (Decoder(dem, rule=rule).decode_batch(events) != flips).sum()
        for rule in ("correlated", "matching")
    }
    assert theirs > 300
    assert ours["correlated"] < most * theirs
    assert ours["matching"] < 1.1 * theirs


def test_only_models_with_hubs_or_heralds_have_the_new_version() -> None:
    circuits = [links(5, 1, 0), links(5, 4, 0), links(5, 1, 0.1)]
    assert [deciding_version("correlated", Decoder(each).model._compiled) for each in circuits] == [2, 8, 8]
    for circuit in circuits[1:]:
        assert decoders()["seamgrid-correlated-8"].compile_decoder_for_dem(dem=error_model(circuit))
        for name in ("seamgrid-correlated-2", "seamgrid-correlated-6"):
            with pytest.raises(Error, match="end its name in -8"):
                decoders()[name].compile_decoder_for_dem(dem=error_model(circuit))


@pytest.mark.parametrize(("false_alarms", "version"), [(0.05, 2), (0.01, 8)])
def test_heralds_that_are_mostly_false_alarms_keep_the_earlier_version(
    false_alarms: float, version: int
) -> None:
    model = Decoder(with_false_alarms(memory(5, 0.004), false_alarms, 0.001)).model
    assert deciding_version("correlated", model._compiled) == version


def test_without_correlations_matching_finds_pymatchings_weight() -> None:
    """Costs that are multiples of a thirtieth of the largest need no rounding."""
    random, side = np.random.default_rng(1), 12
    cells = np.arange(side * side).reshape(side, side)
    ends = [(a, b) for grid in (cells, cells.T) for a, b in zip(grid[:-1].flat, grid[1:].flat, strict=True)]
    ends += [(a, -1) for a in (*cells[0], *cells[-1])]
    costs = {edge: int(random.choice([10, 13, 17, 22, 26, 30])) for edge in ends}
    lines = (
        f"error({1 / (1 + np.exp(cost / 8))}) D{a}" + f" D{b}" * int(b >= 0) for (a, b), cost in costs.items()
    )
    dem = stim.DetectorErrorModel("\n".join(lines))
    ours, theirs = Decoder(dem, rule="matching"), pymatching.Matching.from_detector_error_model(dem)

    def weight(edges: np.ndarray) -> int:
        return sum(costs.get((a, b)) or costs[b, a] for a, b in edges)

    for events in dem.compile_sampler(seed=1).sample(200)[0]:
        assert weight(ours.decode_to_edges_array(events)) == weight(theirs.decode_to_edges_array(events))
