"""Models that release 1 compiled, and streams that were opened with them."""

import re
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import TESTS

TIMEOUT = 120
STORED = np.load(TESTS / "stored" / "models-v1" / "rule_edges.npz")


def stored_model(name: str) -> sg.Model:
    model = sg.Model.__new__(sg.Model)
    model.__setstate__(STORED[f"{name}.model"].tobytes())
    return model


@pytest.mark.parametrize("rule", ["plain", "correlated"])
@pytest.mark.parametrize("name", ["windows", "likely"])
def test_they_keep_their_edges(name: str, rule: str) -> None:
    decoder = sg.Decoder(stored_model(name), rule=rule)
    edges = np.concatenate([decoder.decode_to_edges_array(shot) for shot in STORED[f"{name}.shots"]])
    assert np.array_equal(edges, STORED[f"{name}.{rule}"])


@pytest.mark.parametrize("rule", ["plain", "correlated"])
@pytest.mark.parametrize("name", ["windows", "likely"])
def test_their_streams_resume_from_the_same_circuit(cluster_file: Path, name: str, rule: str) -> None:
    client, shots, text = sg.Cluster(cluster_file), STORED[f"{name}.shots"], str(STORED[f"{name}.dem"])
    stream = f"version-1-{name}-{rule}"
    first = client.open_producer(stream, stored_model(name), rule=rule)
    first.append_shots(shots[:5])
    first.flush(TIMEOUT)

    noisier = re.sub(r"error\((0\.0\d*)\)", lambda found: f"error({1.1 * float(found[1])})", text)
    for other, options in ((noisier, {}), (text.replace("L0", "", 1), {}), (text, {"rule": "accurate"})):
        with pytest.raises(sg.Error, match=r"another (model|rule)|version 1 of rule 2"):
            client.open_producer(stream, stim.DetectorErrorModel(other), **options)

    resumed = client.open_producer(stream, stim.DetectorErrorModel(text))
    assert resumed.position.shot == 5
    resumed.append_shots(shots[5:])
    resumed.close(TIMEOUT)
    consumer = client.open_consumer(stream)
    edges = np.concatenate([part.edges for part in iter(lambda: consumer.read(TIMEOUT), None)])
    assert np.array_equal(edges, STORED[f"{name}.{rule}"])
    client.delete_stream(stream)
