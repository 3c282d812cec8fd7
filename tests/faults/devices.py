"""One process that runs every recorded device, each as both ends of its stream.

    python -m faults.devices CLUSTER_FILE RECORD NAME SEED

A device's tally has its rounds, its edges in the shot under way, and a hash of all edges and answers.
"""

import contextlib
import json
import random
import sys
import time
import zlib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np
import stim

import seamgrid
from device_circuits import surface_code
from faults.record import Event, Reader, Recorder, group_by, of_kind

DEVICES = ("hard", "soft", "program")
SAMPLES = 40
_BLOCKS, _BLOCK_ROUNDS = 12, 5
CIRCUIT = surface_code(3, 1 + _BLOCKS * _BLOCK_ROUNDS, 0.005)
_STEP_S = 0.02


def draw_measurements(folder: Path, seed: int) -> None:
    bits = CIRCUIT.compile_sampler(seed=seed).sample(SAMPLES)
    doubts = np.random.default_rng(seed).random(bits.shape) ** 8 / 2
    np.savez(folder / "devices.npz", bits=bits, doubts=doubts)


@cache
def measurements(folder: Path) -> dict[str, Any]:
    """A row of `bits` and of `doubts` for each sample."""
    with np.load(folder / "devices.npz") as saved:
        return dict(saved)


@cache
def _program() -> seamgrid.Program:
    loop = next(at for at, step in enumerate(CIRCUIT) if isinstance(step, stim.CircuitRepeatBlock))
    quiet, noisy = (surface_code(3, 9, p)[loop].body_copy() * _BLOCK_ROUNDS for p in (0.003, 0.008))
    blocks = {"start": CIRCUIT[:loop], "quiet": quiet, "noisy": noisy, "end": CIRCUIT[loop + 1 :]}
    return seamgrid.Program(
        blocks, after=dict.fromkeys(["start", "quiet", "noisy"], ("quiet", "noisy", "end"))
    )


def open_device(name: str, cluster: seamgrid.Cluster | None) -> Any:
    if name == "program":
        return cluster.open_program(name, _program(), user="faults") if cluster else _program().open()
    options: dict[str, Any] = {"soft_readout": name == "soft", "core": 12}
    if not cluster:
        return seamgrid.Device(CIRCUIT, **options)
    return cluster.open_device(name, CIRCUIT, low_latency=name == "hard", user="faults", **options)


def append_piece(name: str, device: Any, folder: Path, sample: int, size: int) -> None:
    """Appends more of the shot under way. A program takes one block, which the sample chooses."""
    rows, at = measurements(folder), device.position[1]
    bits = rows["bits"][sample]
    if name == "program":
        block = ["start", *random.Random(sample).choices(["quiet", "noisy"], k=_BLOCKS), "end"][at]
        device.append(block, np.split(bits, 8 + 8 * _BLOCK_ROUNDS * np.arange(_BLOCKS + 1))[at])
    else:
        doubts = rows["doubts"][sample, at : at + size] if name == "soft" else None
        device.append_measurements(bits[at : at + size], flip_probabilities=doubts)


def answer_of(update: seamgrid.Update) -> bytes:
    return update.observables.tobytes() + update.prediction.tobytes() if update.completes_shot else b""


def device_sessions(events: list[Event]) -> list[list[Event]]:
    return [session for session in group_by(events, "session").values() if session[0]["kind"] == "resumed"]


def samples_of_shots(events: list[Event]) -> dict[int, int]:
    """A device begins a shot only if nothing of it is saved, so the last to open and begin it decides."""
    begun = (event for session in device_sessions(events) for event in of_kind(session, "began"))
    return {event["shot"]: event["sample"] for event in begun}


def run(name: str, device: Any, folder: Path, note: Callable[..., None], rng: random.Random) -> None:
    tally, acknowledged = json.loads(device.state or "[0, 0, 0]"), device.position
    note("resumed", position=acknowledged, tally=tally)
    earlier = sorted(Reader(folder, "device*").news(), key=lambda event: event["time"])
    sample = samples_of_shots(group_by(earlier, "device")[name]).get(acknowledged.shot, 0)

    def take(updates: Iterable[seamgrid.Update]) -> None:
        for update in updates:
            tally[0] += update.rounds
            tally[1] = 0 if update.completes_shot else tally[1] + len(update.edges)
            tally[2] = zlib.crc32(update.edges.tobytes() + answer_of(update), tally[2])
            note("updated", shot=update.shot, until=update.round + update.rounds, tally=tally)
            device.confirm(json.dumps(tally).encode())

    while device.position[1] != 0 or not (folder / "finish").exists():
        if device.position[1] == 0:
            note("began", shot=device.position.shot, sample=(sample := rng.randrange(SAMPLES)))
        append_piece(name, device, folder, sample, rng.randint(1, 100))
        time.sleep(_STEP_S)
        take(iter(device.poll, None))
        if rng.random() < 0.1:
            with contextlib.suppress(TimeoutError):
                device.flush(_STEP_S)
                note("flushed", tally=tally)
        if (latest := device.acknowledged) != acknowledged:
            note("secured", position=(acknowledged := latest))
    device.close()
    take(device)
    note("ended", position=device.position, tally=tally)


def main() -> None:
    cluster_file, folder, process, seed = sys.argv[1:]
    cluster, record = seamgrid.Cluster(cluster_file), Recorder(Path(folder), process)

    def serve(name: str) -> None:
        note, rng = partial(record, device=name, session=process), random.Random(f"{seed} {process} {name}")
        try:
            run(name, open_device(name, cluster), Path(folder), note, rng)
        except Exception as error:
            note("error", message=str(error) or repr(error))

    with ThreadPoolExecutor(len(DEVICES)) as threads:
        list(threads.map(serve, DEVICES))


if __name__ == "__main__":
    main()
