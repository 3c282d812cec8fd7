"""Models that now have version 8, beside c5f07634's streams and nodes."""

import json
import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from decode.test_bundles import stretches
from decode.test_links import links
from harness import release
from seamgrid.circuits import error_model

STORE = """
import json, sys, numpy as np, seamgrid as sg, stim
file, stream, dem, events = json.load(sys.stdin)
dem, events = stim.DetectorErrorModel(dem), np.array(events, bool)
with sg.Cluster(file).open_producer(stream, dem) as producer:
    producer.append(events[:10])
print([sorted(sg.Decoder(dem).decode_to_edges_array(shot).tolist()) for shot in events])
"""


@pytest.mark.parametrize(
    "circuit", [links(3, 3, 0.1), links(3, 4, 0, p_bulk=0.005), stretches()], ids=["lossy", "slow", "dead"]
)
def test_a_stored_stream_goes_on_with_its_own_edges(cluster_file: Path, circuit: stim.Circuit) -> None:
    dem, events = error_model(circuit), circuit.compile_detector_sampler(seed=1).sample(30)
    client, stream = sg.Cluster(cluster_file), uuid.uuid4().hex
    given = json.dumps([str(cluster_file), stream, str(dem), events.tolist()])
    python = release("c5f07634") / ".venv" / "bin" / "python"
    wanted = json.loads(subprocess.check_output([python, "-I", "-B", "-c", STORE], input=given, text=True))
    with client.open_producer(stream, dem) as producer:
        producer.append(events[10:])
        producer.close()
    got: list[list[list[int]]] = [[] for _ in events]
    for correction in client.open_consumer(stream):
        got[correction.shot] += correction.edges.tolist()
    assert list(map(sorted, got)) == wanted
    assert [sorted(sg.Decoder(dem).decode_to_edges_array(shot).tolist()) for shot in events] != wanted


def test_its_nodes_get_no_model_or_rule_that_they_lack(tmp_path: Path) -> None:
    program = release("c5f07634") / "build" / "seamgrid"
    subprocess.run([program, "up", "--nodes", "1", "--dir", tmp_path], check=True, capture_output=True)
    try:
        client = sg.Cluster(tmp_path / "cluster.toml")
        plain = links(3, 1, 0)
        for circuit, rule in ((links(3, 3, 0.1), "correlated"), (plain, "matching")):
            with pytest.raises(sg.Error, match="upgraded|doesn't have"):
                client.open_producer(rule, error_model(circuit), rule=rule)
        with client.open_producer("plain", error_model(plain)) as producer:
            producer.append(np.zeros((1, plain.num_detectors), bool))
    finally:
        subprocess.run([program, "down", "--dir", tmp_path], check=True, capture_output=True)
