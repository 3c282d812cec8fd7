"""The streams whose traffic is recorded, and the noise that they carry."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
import stim

from seamgrid.circuits import error_model, modular_memory

_SAMPLES = 40
#: This user may hold 1 MiB of unread rounds.
HOG = "faults-hog"


@dataclass(frozen=True)
class Stream:
    name: str
    distance: int
    p_bulk: float
    rounds_per_shot: int
    rate: int  #: Rounds a second.
    #: The core and the buffer. They are short, so that faults and cursors fall between a shot's windows.
    window: tuple[int, int]
    rule: Literal["plain", "correlated", "accurate", "ensemble"] = "plain"
    low_latency: bool = False
    user: str = "faults"
    #: Its cursor stays at 0 until the end, so the nodes must keep it all and each consumer reads it again.
    is_kept: bool = False


STREAMS = [
    Stream("short-shots", distance=3, p_bulk=0.005, rounds_per_shot=9, rate=300, window=(12, 2)),
    Stream("long-shots", distance=5, p_bulk=0.003, rounds_per_shot=400, rate=600, window=(20, 3)),
    Stream(
        "correlated",
        distance=7,
        p_bulk=0.002,
        rounds_per_shot=100,
        rate=600,
        window=(28, 4),
        rule="correlated",
    ),
    Stream("kept", distance=5, p_bulk=0.002, rounds_per_shot=70, rate=400, window=(20, 3), is_kept=True),
    Stream(
        "refused",
        distance=15,
        p_bulk=0.005,
        rounds_per_shot=150,
        rate=2000,
        window=(60, 8),
        user=HOG,
        is_kept=True,
    ),
    Stream(
        "accurate", distance=5, p_bulk=0.003, rounds_per_shot=60, rate=300, window=(20, 3), rule="accurate"
    ),
    Stream(
        "ensemble",
        distance=5,
        p_bulk=0.005,
        rounds_per_shot=50,
        rate=100,
        window=(20, 3),
        rule="ensemble",
        low_latency=True,
    ),
]


def draw_samples(folder: Path, seed: int) -> None:
    """Saves each stream's model, and the shots that its producers choose from."""
    for index, stream in enumerate(STREAMS):
        circuit = modular_memory(
            distance=stream.distance, rounds=stream.rounds_per_shot, p_bulk=stream.p_bulk
        )
        error_model(circuit).to_file(model_file(folder, stream))
        # A stream that is added changes no other's shots.
        shots = circuit.compile_detector_sampler(seed=(index // 5 << 32) + seed * 5 + index % 5).sample(
            _SAMPLES
        )
        np.savez_compressed(folder / f"{stream.name}.npz", shots=shots, starts=_round_starts(circuit, stream))


def _round_starts(circuit: stim.Circuit, stream: Stream) -> list[int]:
    """From Stim's coordinates, not from the program under test. The data readout is in the last round."""
    layers = [place[2] for _, place in sorted(circuit.get_detector_coordinates().items())]
    return [*np.searchsorted(layers, range(stream.rounds_per_shot)), len(layers)]


def model_file(folder: Path, stream: Stream) -> Path:
    return folder / f"{stream.name}.dem"


class Samples:
    def __init__(self, folder: Path, stream: Stream) -> None:
        with np.load(folder / f"{stream.name}.npz") as saved:
            self.shots = saved["shots"]  #: A row of detection events for each.
            self.starts = saved["starts"]  #: Each round's first detector, and then their count.

    def detectors(self, first_round: int, rounds: int) -> slice:
        return slice(self.starts[first_round], self.starts[first_round + rounds])


def add_to_tally(tally: list[int], *, rounds: int, shot: int, flip: int) -> list[int]:
    """A consumer's state: sums that change if any correction is left out or counted twice."""
    return [tally[0] + rounds, tally[1] + flip * (shot + 1)]
