"""An opening that is refused leaves the stream to its running clients."""

import multiprocessing
import uuid
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from device_circuits import surface_code
from devices.test_device_reopening import AFTER, TIMEOUT, append, two_codes
from harness import Cluster

CIRCUIT = surface_code(3, 200)
BITS = CIRCUIT.compile_sampler(seed=1).sample(1)[0]


@pytest.mark.parametrize("rival", ["another length", "another circuit", "a consumer"])
def test_a_device_goes_on(cluster_file: Path, rival: str) -> None:
    name, other = uuid.uuid4().hex, sg.Cluster(cluster_file)
    device = sg.Cluster(cluster_file).open_device(name, CIRCUIT)
    device.append_measurements(BITS[:1200])
    device.read(TIMEOUT)
    device.confirm(b"tally")
    device.flush(TIMEOUT)
    opening, cause = {
        "another length": (lambda: other.open_device(name, CIRCUIT, rounds_per_shot=300), "or length"),
        "another circuit": (
            lambda: other.open_device(name, stim.Circuit("M 99") + CIRCUIT),
            "another circuit",
        ),
        "a consumer": (lambda: other.open_consumer(name), "lacks that shot's observables"),
    }[rival]
    with pytest.raises(sg.Error, match=cause):
        opening()
    device.end_shot(BITS[1200:])
    device.close(TIMEOUT)
    assert list(device)[-1].completes_shot
    device.flush(TIMEOUT)


def test_a_producer_goes_on(cluster_file: Path) -> None:
    name, shots = uuid.uuid4().hex, np.zeros((1, CIRCUIT.num_detectors), bool)
    with sg.Cluster(cluster_file).open_producer(name, CIRCUIT) as producer:
        producer.append_shots(shots)
    with pytest.raises(sg.Error, match="aren't a device's"):
        sg.Cluster(cluster_file).open_device(name, CIRCUIT)
    producer.append_shots(shots)
    producer.close(TIMEOUT)


def test_a_run_goes_on(cluster_file: Path) -> None:
    (blocks, program), name = two_codes(), uuid.uuid4().hex
    other = stim.Circuit(str(blocks["other"]).replace("(70)", "(69)"))
    run = sg.Cluster(cluster_file).open_program(name, program)
    append(run, blocks, "start", "idle", "end")
    run.flush(TIMEOUT)
    with pytest.raises(sg.Error, match="other blocks"):
        sg.Cluster(cluster_file).open_program(
            name, sg.Program(blocks | {"other": other}, after=AFTER, core=3)
        )
    append(run, blocks, "start", "idle", "end")
    run.close(TIMEOUT)
    assert sum(update.completes_shot for update in run) == 2


def test_a_run_goes_on_though_its_side_stream_is_free_but_its_user_has_no_room(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster, (blocks, program) = make_cluster(1, "--units", 1), two_codes()
    first, second = (
        program.with_noise({"idle": stim.Circuit(str(blocks["idle"]).replace("0.05", chance))})
        for chance in ("0.01", "0.02")
    )
    client = sg.Cluster(cluster.file)
    run = client.open_program("run", first)
    append(run, blocks, "start", "idle")
    cluster.run("user", "limit", "default", "--streams", 1)
    with pytest.raises(sg.Error, match="can't be opened with new noise"):
        client.open_program("run", second)
    append(run, blocks, "end")
    while not run.read(TIMEOUT).completes_shot:
        pass
    run.confirm(b"")
    run.flush(TIMEOUT)

    # The side stream that an opening reserves takes the old one's place.
    cluster.run("user", "limit", "default", "--streams", 3)
    for noisy in (second, first, second):
        assert client.open_program("run", noisy).position == (1, 0)


def append_as_one_batch(cluster_file: Path, name: str) -> None:
    """The first of its two notes ends with a shot, after 4,096 rounds."""
    device = sg.Cluster(cluster_file).open_device(name, surface_code(3, 4), when_full="raise")
    device.append_measurements(np.zeros(41, bool))  # A first call's batches aren't joined.
    device.append_measurements(np.zeros(1024 * 41 + 16, bool))


def test_a_device_resumes_from_the_last_note_of_a_joined_batch(cluster_file: Path) -> None:
    name = uuid.uuid4().hex
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(append_as_one_batch, (cluster_file, name))
    client = sg.Cluster(cluster_file)
    client.open_producer(name, surface_code(3, 4))  # The nodes then know the batch to be committed.
    assert client.open_device(name, surface_code(3, 4)).position == (1025, 16)
