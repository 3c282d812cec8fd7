"""Models and decoders that 843e18f pickled, of circuits and of hand-built graphs."""

import pickle

import numpy as np
import pytest

import seamgrid as sg
from harness import ROOT

STORED = np.load(ROOT / "tests" / "stored" / "models-v3" / "models.npz")
NAMES = [key.removesuffix(".model") for key in STORED if key.endswith(".model")]


@pytest.mark.parametrize("rule", ["plain", "correlated", "accurate"])
@pytest.mark.parametrize("name", NAMES)
def test_a_model_gives_its_releases_edges(name: str, rule: str) -> None:
    decoder = sg.Decoder(pickle.loads(STORED[f"{name}.model"].tobytes()), rule=rule)
    edges = [decoder.decode_to_edges_array(shot) for shot in STORED[f"{name}.events"]]
    assert np.array_equal(np.concatenate(edges), STORED[f"{name}.{rule}"])


@pytest.mark.parametrize("when", ["unused", "decoder"], ids=["before its first shot", "after it"])
@pytest.mark.parametrize("name", NAMES)
def test_a_decoder_gives_its_releases_answers(name: str, when: str) -> None:
    decoder = pickle.loads(STORED[f"{name}.{when}"].tobytes())
    predictions, weights = decoder.decode_batch(STORED[f"{name}.shots"], return_weights=True)
    assert np.array_equal(predictions, STORED[f"{name}.predictions"])
    assert weights == pytest.approx(STORED[f"{name}.weights"])
