"""Stopped nodes on which releases' devices and programs were in mid-shot, each with unread rounds."""

import json
import zlib
from collections.abc import Iterable

import numpy as np
import pytest
import stim

import seamgrid
from harness import ROOT, Cluster
from upgrades.test_stored_clusters import Stored, stopped_cluster, stored_cluster  # noqa: F401


class StoredDevices(Stored):
    """`streams.json` has each stream's source, where the release left it, and the release's last tally."""

    def __init__(self, version: int) -> None:
        self.folder = ROOT / "tests" / "stored" / f"devices-v{version}"


def open_stream(client: seamgrid.Cluster, name: str, stream: dict) -> seamgrid.Device | seamgrid.ProgramRun:
    if "circuit" in stream:
        return client.open_device(name, stim.Circuit(stream["circuit"]), **stream["options"])
    blocks, noise = (
        {k: stim.Circuit(text) for k, text in stream[key].items()} for key in ("blocks", "noise")
    )
    program = seamgrid.Program(blocks, after=stream["after"], core=3)
    return client.open_program(name, program.with_noise(noise) if noise else program)


def append(
    device: seamgrid.Device | seamgrid.ProgramRun, stream: dict, record: np.ndarray, until: tuple
) -> None:
    while device.position < until:
        shot, index = device.position
        if "circuit" in stream:
            piece = slice(index, until[1] if shot == until[0] else None)
            chances = np.arange(record.shape[1]) * 7 % 19 / 100
            options = {"flip_probabilities": chances[piece]} if "soft_readout" in stream["options"] else {}
            (device.append_measurements if piece.stop else device.end_shot)(record[shot, piece], **options)
        else:
            name, first, end = stream["uses"][index]
            device.append(name, record[shot, first:end])


def count(device: seamgrid.Device | seamgrid.ProgramRun, updates: Iterable[seamgrid.Update]) -> None:
    """Confirms a tally of all edges, outcomes and observables, which doesn't depend on the updates' sizes."""
    edges, answers = json.loads(device.state or "[0, 0]")
    for update in updates:
        assert not update.failed
        edges = zlib.crc32(update.edges.tobytes(), edges)
        given = [*map(list, update.outcomes), *[update.observables.tolist()] * update.completes_shot]
        answers += sum(zlib.crc32(json.dumps([update.shot, each]).encode()) for each in given)
        device.confirm(json.dumps([edges, answers]).encode())


@pytest.mark.parametrize("stored", [StoredDevices(4), StoredDevices(5)], ids=["c689fd7a", "c5f07634"])
def test_each_goes_on_as_the_release_did(stored_cluster: Cluster, stored: Stored) -> None:  # noqa: F811
    client, records = seamgrid.Cluster(stored_cluster.file), np.load(StoredDevices(4).folder / "records.npz")
    for name, stream in json.loads((stored.folder / "streams.json").read_text()).items():
        device = open_stream(client, name, stream)
        assert [list(device.position), device.state.decode()] == stream["left"], name
        append(device, stream, records[name], (len(records[name]), 0))
        device.close(120)
        count(device, iter(lambda device=device: device.read(120), None))
        assert device.state.decode() == stream["tally"], name
