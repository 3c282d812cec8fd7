"""Models whose edges mostly end in hubs, and whose half-passes therefore match exactly."""

from pathlib import Path

import numpy as np
import pymatching
import pytest

from floquet import floquet
from harness import Cluster, seamgrid
from model_rules import compile_graph
from seamgrid import Decoder
from seamgrid._core import RULES
from seamgrid.circuits import error_model


@pytest.mark.parametrize("repeats", [2, 3])
def test_repeated_checks_keep_their_accuracy(repeats: int) -> None:
    circuit = floquet(9, 2, 0.009, repeats)
    dem = error_model(circuit)
    events, flips = circuit.compile_detector_sampler(seed=1).sample(5000, separate_observables=True)
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    theirs = (matching.decode_batch(events, enable_correlations=True) != flips).sum()
    assert theirs > 100
    assert (Decoder(dem).decode_batch(events) != flips).sum() < 1.3 * theirs


def test_gaps_tell_the_wrong_shots() -> None:
    circuit = floquet(6, 2, 0.008, 2)
    events, flips = circuit.compile_detector_sampler(seed=1).sample(3000, separate_observables=True)
    predictions, gaps = Decoder(circuit).decode_batch(events, return_gaps=True)
    wrong = predictions != flips
    assert 50 < wrong.sum() > 20 * wrong[gaps > np.median(gaps)].sum()


class Shots:
    def __init__(self, directory: Path) -> None:
        self.dem, self.directory = error_model(floquet(6, 2, 0.012, 2)), directory
        self.dem.to_file(directory / "model.dem")
        self.events = self.dem.compile_sampler(seed=1).sample(12)[0]

    def edges(self, *flags: str | Path) -> list[str]:
        model, edges = self.directory / "model.dem", self.directory / "edges"
        text = "".join("".join(map(str, row)) + "\n" for row in self.events.astype(int))
        seamgrid("predict", "--dem", model, "--in_format", "01", "--edges_out", edges, *flags, stdin=text)
        return edges.read_text().splitlines()


def test_plain_corrections_weigh_what_pymatchings_do(tmp_path: Path) -> None:
    shots, matching = Shots(tmp_path), pymatching.Matching()
    graph = compile_graph(shots.dem)
    weights = {edge: graph.edges[edge][0] for edge in graph.order if edge not in graph.absent}
    for (u, v), weight in weights.items():
        matching.add_boundary_edge(u, weight=weight) if v < 0 else matching.add_edge(u, v, weight=weight)
    by_name = {f"{u}:{v}": weight for (u, v), weight in weights.items()}
    ours = [sum(by_name[name] for name in line.split()) for line in shots.edges("--rule", "plain")]
    assert ours == pytest.approx(matching.decode_batch(shots.events, return_weights=True)[1])


def test_every_way_gives_the_same_edges(cluster: Cluster, tmp_path: Path) -> None:
    shots = Shots(tmp_path)
    for rule in RULES:
        alone = shots.edges("--rule", rule)
        for way in (["--reference"], ["--grid", "1x1x2"], ["--cluster", cluster.file]):
            assert shots.edges("--rule", rule, *way) == alone
