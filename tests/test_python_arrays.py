"""Arrays that look right are taken as they are meant, or refused."""

import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest

import harness
import seamgrid as sg

CHECKS = np.eye(24, 25, dtype=np.uint8) + np.eye(24, 25, 1, dtype=np.uint8)
ERRORS = np.random.default_rng(1).random((500, 25)) < 0.05
SYNDROMES = ERRORS @ CHECKS.T % 2
PADDED = np.pad(SYNDROMES, ((0, 0), (0, 1)))


def predictions_of(client: sg.Cluster, name: str) -> list[np.ndarray]:
    return [each.observables for each in client.open_consumer(name) if each.completes_shot]


@pytest.mark.parametrize("weights", [1, [4] + [1] * 24])
def test_a_check_matrixs_model_streams_its_syndromes(cluster_file: Path, weights: object) -> None:
    client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
    producer = client.open_producer(name, sg.Decoder(CHECKS, weights).model)
    producer.append(SYNDROMES[:200])
    producer.append(SYNDROMES[200:400].ravel())
    assert producer.position.shot == 400
    with pytest.raises(sg.Error, match="leave out the graph's last boundary nodes"):
        producer.append(PADDED[0])
    producer.append_shots(SYNDROMES[400:450])
    producer.append(PADDED[450:480])
    producer.append_shots(np.packbits(PADDED[480:], axis=1, bitorder="little"), bit_packed=True)
    producer.close()
    assert np.array_equal(predictions_of(client, name), ERRORS)


def test_a_check_matrixs_stream_of_c689fd7a_keeps_its_wider_shots(cluster_file: Path) -> None:
    client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
    script = f"""
import seamgrid as sg
model = sg.Decoder({CHECKS.tolist()}).model
sg.Cluster({str(cluster_file)!r}).open_producer({name!r}, model).append_shots({PADDED[:10].tolist()})
"""
    subprocess.run([harness.release("c689fd7a") / ".venv" / "bin" / "python", "-c", script], check=True)
    producer = client.open_producer(name, sg.Decoder(CHECKS).model)
    with pytest.raises(sg.Error, match="an earlier release stored it"):
        producer.append(SYNDROMES[10])
    producer.append(SYNDROMES[10:100])
    producer.append_shots(np.packbits(SYNDROMES[100:200], axis=1, bitorder="little"), bit_packed=True)
    producer.append(PADDED[200:])
    producer.close()
    assert np.array_equal(predictions_of(client, name), ERRORS)
