"""Models and decoders that 843e18f and c5f07634 pickled, of circuits and of hand-built graphs."""

import pickle

import numpy as np
import pytest

import ratios_rule
import seamgrid as sg
from harness import ROOT

STORED = np.load(ROOT / "tests" / "stored" / "models-v3" / "models.npz")
NAMES = [key.removesuffix(".model") for key in STORED if key.endswith(".model")]
FIFTH = np.load(ROOT / "tests" / "stored" / "models-v5" / "models.npz")
FAR_SPREAD = ["weighted torus", "log-odds", "small weights", "wide weights", "negative weights"]


@pytest.mark.parametrize("rule", ["plain", "correlated", "accurate"])
@pytest.mark.parametrize("name", NAMES)
def test_a_model_gives_its_releases_edges(name: str, rule: str) -> None:
    decoder = sg.Decoder(pickle.loads(STORED[f"{name}.model"].tobytes()), rule=rule)
    edges = [decoder.decode_to_edges_array(shot) for shot in STORED[f"{name}.events"]]
    assert np.array_equal(np.concatenate(edges), STORED[f"{name}.{rule}"])


@pytest.mark.parametrize("rule", ["plain", "correlated", "accurate", "ensemble"])
@pytest.mark.parametrize("name", [key.removesuffix(".model") for key in FIFTH if key.endswith(".model")])
def test_a_model_of_version_6_or_7_gives_its_releases_edges(name: str, rule: str) -> None:
    decoder = sg.Decoder(pickle.loads(FIFTH[f"{name}.model"].tobytes()), rule=rule)
    edges = [decoder.decode_to_edges_array(shot) for shot in FIFTH[f"{name}.events"]]
    assert np.array_equal(np.concatenate(edges), FIFTH[f"{name}.{rule}"])


@pytest.mark.parametrize(
    ("name", "when"),
    [(name, "decoder") for name in NAMES] + [(name, "unused") for name in NAMES if name not in FAR_SPREAD],
)
def test_a_decoder_gives_its_releases_answers(name: str, when: str) -> None:
    decoder = pickle.loads(STORED[f"{name}.{when}"].tobytes())
    predictions, weights = decoder.decode_batch(STORED[f"{name}.shots"], return_weights=True)
    assert np.array_equal(predictions, STORED[f"{name}.predictions"])
    assert weights == pytest.approx(STORED[f"{name}.weights"])


@pytest.mark.parametrize("name", FAR_SPREAD)
def test_a_far_spread_graph_that_was_not_yet_compiled_is_decoded_by_its_ratios(name: str) -> None:
    decoder = pickle.loads(STORED[f"{name}.unused"].tobytes())
    weights = {(u, -1 if v is None else v): data["weight"] for u, v, data in decoder.edges()}
    merged = {(u, -1 if v in decoder.boundary else v): weight for (u, v), weight in weights.items()}
    for shot in STORED[f"{name}.shots"]:
        edges, _ = ratios_rule.decode(merged, set(np.flatnonzero(shot).tolist()))
        assert set(map(tuple, decoder.decode_to_edges_array(shot).tolist())) == edges
