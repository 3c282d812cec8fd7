"""Devices that are killed, while nodes are killed too."""

import json
import signal
import subprocess
import sys
import zlib
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from device_circuits import echoed_repetition_code, raw_observables
from harness import ROOT, Cluster
from seamgrid.circuits import modular_memory

# It kills itself after `life` measurements. Its state is a running hash of all its edges and answers.
DEVICE = """
import json, os, sys, zlib
import numpy as np, seamgrid, stim
from device_circuits import pieces

life, reads, endless = json.loads(sys.argv[2])
record, sweep_bits = np.load("record.npy"), np.load("sweep_bits.npy")
device = seamgrid.Cluster(sys.argv[1]).open_device(
    "q1", stim.Circuit.from_file("circuit.stim"), rounds_per_shot=seamgrid.ENDLESS if endless else None
)
print(json.dumps(device.position), flush=True)
state = int(device.state or 0)

def take(updates):
    global state
    for update in updates:
        answer = update.observables.tobytes() if update.completes_shot else b""
        state = zlib.crc32(update.edges.tobytes() + answer, state)
        device.confirm(b"%d" % state)

for shot in range(device.position.shot, len(record)):
    for piece in pieces(record[shot, device.position.measurement :], life, record.shape[1] // 10):
        starts = device.position.measurement == 0 and len(piece) > 0
        device.append_measurements(piece, sweep_bits=sweep_bits[shot] if starts else None)
        if len(piece) % 4 == 0:
            device.flush()
        if reads:
            take(iter(device.poll, None))
        if (life := life - len(piece)) <= 0:
            print(json.dumps(device.acknowledged), flush=True)
            os.kill(os.getpid(), 9)
    device.end_shot()
device.close()
take(device)
print(state)
"""


def with_an_observable_in_its_loop(circuit: stim.Circuit) -> stim.Circuit:
    """As a honeycomb code has, so that the parity so far must outlive the device."""
    return stim.Circuit(str(circuit).replace("}", "OBSERVABLE_INCLUDE(0) rec[-1] rec[-5]\n}"))


@pytest.mark.parametrize("endless", [False, True])
def test_a_device_goes_on_where_it_was(cluster: Cluster, tmp_path: Path, endless: bool) -> None:
    circuit = (
        with_an_observable_in_its_loop(echoed_repetition_code(400))
        if endless
        else modular_memory(distance=3, rounds=400, p_bulk=0.003, seam="teleported")
    )
    record = circuit.compile_sampler(seed=1).sample(40)
    sweep_bits = np.random.default_rng(1).random((40, circuit.num_sweep_bits)) < 0.5
    circuit.to_file(tmp_path / "circuit.stim")
    np.save(tmp_path / "record.npy", record)
    np.save(tmp_path / "sweep_bits.npy", sweep_bits)

    def live(shots: float, reads: bool) -> list:
        script = f"import sys; sys.path.append({str(ROOT / 'tests')!r})\n{DEVICE}"
        options = json.dumps([int(shots * record.shape[1]), reads, endless])
        done = subprocess.run(
            [sys.executable, "-c", script, cluster.file, options],
            cwd=tmp_path,
            capture_output=True,
            timeout=300,
        )
        assert done.returncode == (0 if shots > 40 else -signal.SIGKILL), done.stderr.decode()
        return [json.loads(line) for line in done.stdout.splitlines()]

    acknowledged, starts = [0, 0], []
    for life in range(7):
        if life == 2:
            cluster.kill(1)
        if life == 5:  # The unread notes must then come from the disks.
            cluster.down()
            cluster.up()
        start, promised = live(3.7 + life / 7, reads=life % 3 != 1)
        assert start >= acknowledged
        acknowledged = promised
        starts.append(start)
    start, state = live(100, reads=True)
    assert start >= acknowledged
    assert any(measurement != 0 for _, measurement in starts)

    events = circuit.compile_m2d_converter().convert(
        measurements=record, sweep_bits=sweep_bits, append_observables=False
    )
    decoder, expected = seamgrid.Decoder(circuit), 0
    for shot, raw in zip(events, raw_observables(circuit, record), strict=True):
        expected = zlib.crc32(
            decoder.decode_to_edges_array(shot).tobytes() + (raw ^ decoder.decode(shot)).tobytes(), expected
        )
    assert state == expected
