"""Writes devices-v5: a stopped node with the sources and records of devices-v4, each left in mid-shot.

Run it with c5f07634's Python and `seamgrid` program, and with tests/ on its path.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np

import seamgrid
from upgrades.test_stored_devices import append, count, open_stream

HERE = Path(__file__).resolve().parent
STREAMS = json.loads((HERE.with_name("devices-v4") / "streams.json").read_text())
RECORDS = np.load(HERE.with_name("devices-v4") / "records.npz")


def run(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True)


def leave(client: seamgrid.Cluster, name: str, stream: dict) -> None:
    """Confirms the first two shots, and leaves the rest unread."""
    device = open_stream(client, name, stream)
    append(device, stream, RECORDS[name], tuple(stream["left"][0]))
    for update in device:
        count(device, [update])
        if update.completes_shot and update.shot == 1:
            break
    device.flush()


def finish(client: seamgrid.Cluster, name: str, stream: dict) -> None:
    device = open_stream(client, name, stream)
    stream["left"] = [list(device.position), device.state.decode()]
    append(device, stream, RECORDS[name], (len(RECORDS[name]), 0))
    device.close()
    count(device, device)
    stream["tally"] = device.state.decode()


def serve(file: Path, step) -> None:
    run("seamgrid", "up", "--dir", file.parent, "--nodes", 1, "--units", 1)
    try:
        client = seamgrid.Cluster(file)
        for name, stream in STREAMS.items():
            step(client, name, stream)
    finally:
        run("seamgrid", "down", "--dir", file.parent)


with tempfile.TemporaryDirectory() as directory:
    file = Path(directory, "cluster.toml")
    serve(file, leave)
    # So that the unfinished shots outlast a slow test.
    file.write_text(file.read_text().replace("seal_after_s = 60", "seal_after_s = 3600"))
    packing = ("--xz", "--sparse", "--hole-detection=raw", "--exclude=node*.log")
    run("tar", "--create", *packing, "--file", HERE / "cluster.tar.xz", "--directory", directory, ".")
    serve(file, finish)
(HERE / "streams.json").write_text(json.dumps(STREAMS, indent=1) + "\n")
