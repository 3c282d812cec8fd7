"""Devices that are killed, while nodes are killed too."""

import json
import re
import signal
import subprocess
import sys
import uuid
import zlib
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from device_circuits import check_updates, echoed_repetition_code, raw_observables, surface_code
from harness import ROOT, Cluster, MakeReleasesCluster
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


def test_a_full_stream_takes_nothing_and_is_resumed_whole(make_cluster: Callable[..., Cluster]) -> None:
    nodes = make_cluster(1)
    nodes.down()
    nodes.file.write_text(re.sub(r"stream_unread_mib = .*", "stream_unread_mib = 3", nodes.file.read_text()))
    nodes.up()
    circuit = surface_code(5, 5)
    record = circuit.compile_sampler(seed=1).sample(1000)
    device = seamgrid.Cluster(nodes.file).open_device("full", circuit, when_full="raise")
    for taken in range(10_000):
        try:
            device.append_measurements(record, at=(1000 * taken, 0))
            device.flush(0.05)
        except TimeoutError:
            continue
        except seamgrid.BacklogFull:
            break
    assert device.position == (1000 * taken, 0)
    acknowledged = device.acknowledged
    device = seamgrid.Cluster(nodes.file).open_device("full", circuit)  # Its notes take several pages.
    assert device.position >= acknowledged > (10_000, 0)
    device.close()
    updates = list(device)
    check_updates(updates[:1000], circuit, record, device.model)
    answers = [update.observables[0] for update in updates]
    assert answers == list(np.resize(answers[:1000], device.position.shot))


@pytest.mark.parametrize(
    "ending", ["", "raise SystemExit(0)", "os.fork() and os.wait()", "with cluster: pass\nos._exit(0)"]
)
def test_the_end_of_a_script_saves_whole_rounds_and_names_the_rest(cluster_file: Path, ending: str) -> None:
    name = uuid.uuid4().hex
    script = f"""
import os, seamgrid
from device_circuits import surface_code
cluster = seamgrid.Cluster({str(cluster_file)!r})
device = cluster.open_device({name!r}, surface_code(3, 20))
for _ in range(25):
    device.append_measurements([0] * 5)
{ending}
"""
    done = subprocess.run(
        [sys.executable, "-c", script],
        cwd=ROOT / "tests",
        capture_output=True,
        text=True,
        timeout=300,
        check=True,
    )
    assert done.stderr.count("the measurements from 120 of shot 0 on aren't saved") == 1
    assert seamgrid.Cluster(cluster_file).open_device(name, surface_code(3, 20)).position == (0, 120)


def test_an_interrupted_read_loses_no_update() -> None:
    script = """
import signal, numpy as np, seamgrid
from device_circuits import surface_code
device = seamgrid.Device(surface_code(3, 3))
device.append_measurements(np.zeros(33 * 50_000, bool))

def interrupt(_, frame):
    if frame.f_globals["__name__"].startswith("seamgrid"):
        raise KeyboardInterrupt

signal.signal(signal.SIGALRM, interrupt)
signal.setitimer(signal.ITIMER_REAL, 0.0003, 0.0003)
shot = interrupts = 0
while shot < 50_000:
    try:
        assert device.read(0).shot == shot
        shot += 1
    except KeyboardInterrupt:
        interrupts += 1
signal.setitimer(signal.ITIMER_REAL, 0)
assert interrupts
"""
    subprocess.run([sys.executable, "-c", script], cwd=ROOT / "tests", timeout=300, check=True)


def test_a_device_goes_on_in_mid_upgrade(releases_cluster: MakeReleasesCluster) -> None:
    nodes, circuit = releases_cluster("c5f07634", 3), surface_code(3, 200)
    record = circuit.compile_sampler(seed=1).sample(5)
    with seamgrid.Cluster(nodes.file).open_device("q1", circuit) as device:
        device.append_measurements(record.ravel()[: 1609 + 800])
        updates = [device.read(60)]
    nodes.kill(2)
    nodes.up("--only", 2)
    device = seamgrid.Cluster(nodes.file).open_device("q1", circuit)
    device.append_measurements(record.ravel()[1609 + 800 :], at=(1, 800))
    device.close()
    check_updates([*updates, *device], circuit, record, device.model)
