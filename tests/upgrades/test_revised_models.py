"""What c689fd7a stored keeps its edges and goes on, though its circuit now gets another model."""

import json
import pickle
import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

import harness
import seamgrid as sg
from decode.test_circuit_meaning import AFTER, CHECKS, repetition_blocks
from decode.test_equivalent_circuits import Code
from device_circuits import events_of
from devices.test_soft_circuits import twin_codes
from harness import MakeReleasesCluster
from renumbered_circuits import with_heralds_last
from soft_readout import noisy_memory

STORED = np.load(harness.ROOT / "tests" / "stored" / "models-v4" / "models.npz")
NAMES = [key.removesuffix(".model") for key in STORED if key.endswith(".model")]


@pytest.mark.parametrize("rule", ["plain", "correlated", "accurate", "ensemble"])
@pytest.mark.parametrize("name", NAMES)
def test_a_model_gives_its_releases_edges(name: str, rule: str) -> None:
    decoder = sg.Decoder(pickle.loads(STORED[f"{name}.model"].tobytes()), rule=rule)
    edges = [decoder.decode_to_edges_array(shot) for shot in STORED[f"{name}.events"]]
    assert np.array_equal(np.concatenate(edges), STORED[f"{name}.{rule}"])


@pytest.mark.parametrize("name", NAMES)
def test_its_text_resumes_its_stream(cluster_file: Path, name: str) -> None:
    client, stream, events = sg.Cluster(cluster_file), uuid.uuid4().hex, STORED[f"{name}.events"]
    with client.open_producer(
        stream, pickle.loads(STORED[f"{name}.model"].tobytes()), rule="ensemble"
    ) as producer:
        producer.append(events[:20])
    dem = stim.DetectorErrorModel(STORED[f"{name}.dem"].tobytes().decode())
    with client.open_producer(stream, dem) as producer:
        producer.append(events[20:])
        producer.close()
    edges = sorted(
        (each.shot, *edge) for each in client.open_consumer(stream) for edge in each.edges.tolist()
    )
    assert np.array_equal(np.array(edges)[:, 1:], STORED[f"{name}.ensemble"])


def run_and_upgrade(nodes: harness.ReleasesCluster, script: str, given: dict) -> str:
    start = "import json, sys, numpy as np, seamgrid as sg, stim; globals().update(json.load(sys.stdin))\n"
    words = [nodes.python, "-I", "-B", "-c", start + script]
    said = subprocess.check_output(
        words, input=json.dumps({"file": str(nodes.file), **given}), text=True, timeout=300
    )
    nodes.upgrade()
    return said


LEAVE_DEVICE = """
circuit, bits = stim.Circuit(text), np.array(bits, bool)
soft = {"flip_probabilities": np.arange(len(bits)) * 7 % 19 / 100} if "soft_readout" in options else {}
devices = sg.Cluster(file).open_device(stream, circuit, **options), sg.Device(circuit, **options)
for device in devices:
    device.append_measurements(bits, **soft)
    device.flush()
print(sorted(edge for each in iter(devices[1].poll, None) if each.shot == 0 for edge in each.edges.tolist()))
"""
SOFT = {"soft_readout": True}
DEVICES = {
    "far heralds": (lambda: with_heralds_last(3, 30, 0.06), {"rule": "ensemble"}),
    "a chosen core": (lambda: noisy_memory(3, 0.01, 0.02, 300), {"core": 8, **SOFT}),
    "results of two pieces": (lambda: twin_codes(3, 300), SOFT),
    "feedback": (lambda: Code(5, 200, ("feedback",) * 4, 0, coin=False).circuit(), SOFT),
    "no observables": (lambda: noisy_memory(3, 0.001, 0.02, 100)[:-1], SOFT),
    "distance 2": (lambda: noisy_memory(2, 0.01, 0.02, 100), SOFT),
}


@pytest.mark.parametrize("name", DEVICES)
def test_a_device_goes_on_in_mid_shot(releases_cluster: MakeReleasesCluster, name: str) -> None:
    nodes = releases_cluster("c689fd7a")
    make, options = DEVICES[name]
    circuit, stream = make(), uuid.uuid4().hex
    shots = circuit.compile_sampler(seed=1).sample(3)
    bits = shots.ravel()
    given = {"stream": stream, "text": str(circuit), "options": options}
    first_edges = json.loads(
        run_and_upgrade(nodes, LEAVE_DEVICE, {**given, "bits": bits[: len(bits) // 2].tolist()})
    )
    device = sg.Cluster(nodes.file).open_device(stream, circuit, **options)
    assert device.position.shot == 1
    rest = bits[shots.shape[1] + device.position.measurement :]
    chances = np.full(shots.shape, 0.1)
    chances[:, :8] = chances[:, -6:] = 0  # Some circuits have no noise on these.
    device.append_measurements(
        rest, **{"flip_probabilities": chances.ravel()[-len(rest) :]} if "soft_readout" in options else {}
    )
    device.close()
    updates = list(device)
    assert sorted(edge for each in updates if each.shot == 0 for edge in each.edges.tolist()) == first_edges
    events = circuit.compile_m2d_converter().convert(measurements=shots, append_observables=False)
    assert np.array_equal(events_of(updates, *events.shape), events)


LEAVE_PROGRAM = """
blocks = {name: stim.Circuit(text) for name, text in texts.items()}
run = sg.Cluster(file).open_program(stream, sg.Program(blocks, after=after))
run.append("start", [0, 0, 0, 0, 1, 0, 0, 0])
for _ in range(40):
    run.append("idle", [1, 0, 0, 0] * 3)
run.flush()
run.read(120)
run.confirm(b"")
run.flush()
"""


def test_a_programs_shot_whose_flips_were_ignored_fails(releases_cluster: MakeReleasesCluster) -> None:
    """Qubit 0 flips in each shot's first round. The release read that, and kept no trace of it."""
    nodes = releases_cluster("c689fd7a")
    blocks, stream = repetition_blocks(CHECKS.format(0) + "OBSERVABLE_INCLUDE(0) Z0"), uuid.uuid4().hex
    texts = {name: str(block) for name, block in blocks.items()}
    run_and_upgrade(nodes, LEAVE_PROGRAM, {"stream": stream, "texts": texts, "after": AFTER})
    run = sg.Cluster(nodes.file).open_program(stream, sg.Program(blocks, after=AFTER))
    for name in ("end", "start", "idle", "end"):
        run.append(name, [0] * 4 * (name == "start") + [1, 0, 0, 0] * (3 if name == "idle" else 1))
    run.close()
    first, second = {update.shot: update for update in run}.values()
    assert first.failed
    assert (second.failed, second.prediction.tolist()) == (False, [True])
