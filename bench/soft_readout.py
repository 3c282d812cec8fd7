#!/usr/bin/env python3
"""Errors and CPU time under Gaussian readout: hard, soft, and PyMatching rebuilt for each shot.

.venv/bin/python bench/soft_readout.py 7:0.006:0.01 15:0.008:0.03 --shots 10000
"""

import argparse
import json
import time
from collections.abc import Callable
from functools import partial
from statistics import NormalDist

import numpy as np
import pymatching
import stim
from scipy.sparse import csc_matrix

import seamgrid
from seamgrid.circuits import error_model


def noisy_memory(distance: int, p: float, readout: float, rounds: int = 0) -> stim.Circuit:
    return stim.Circuit.generated(
        "surface_code:rotated_memory_z",
        distance=distance,
        rounds=rounds or distance,
        after_clifford_depolarization=p,
        before_round_data_depolarization=p,
        after_reset_flip_probability=p,
        before_measure_flip_probability=readout,
    )


class GaussianShots:
    """Each result is read as ±1 plus Gaussian noise, and so wrongly with probability `readout`."""

    def __init__(
        self, distance: int, p: float, readout: float, shots: int, *, rounds: int = 0, seed: int | None = None
    ) -> None:
        self.circuit, self.exact = (noisy_memory(distance, p, each, rounds) for each in (readout, 0))
        sigma = -1 / NormalDist().inv_cdf(readout)
        signals = np.random.default_rng(seed).normal(
            2.0 * self.exact.compile_sampler(seed=seed).sample(shots) - 1, sigma
        )
        self.results = signals > 0
        self.chances = 1 / (1 + np.exp(2 * np.abs(signals) / sigma**2))
        self._convert = self.circuit.compile_m2d_converter().convert
        self.events, self.flips = self._convert(measurements=self.results, separate_observables=True)

    def errors(self, predictions: np.ndarray) -> int:
        return int((predictions != self.flips).any(axis=1).sum())

    def _effects(self) -> list[list[int]]:
        """By measurement: the detectors that it flips, and then the observable as one more."""
        lone = np.eye(self.circuit.num_measurements + 1, self.circuit.num_measurements, dtype=bool)
        effects = self._convert(measurements=lone, append_observables=True)
        return [np.flatnonzero(row).tolist() for row in effects[:-1] ^ effects[-1]]

    def by_correlated_pymatching(self) -> np.ndarray:
        """From the circuit without readout noise, and an error for each measurement."""
        names = np.array([*(f"D{d}" for d in range(self.circuit.num_detectors)), "L0"])
        text = "".join(f"error(%.4g) {' '.join(names[effect])}\n" for effect in self._effects())
        gates, predictions = error_model(self.exact), []
        for events, chances in zip(self.events, self.chances, strict=True):
            dem = stim.DetectorErrorModel(text % tuple(chances)) + gates
            matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
            predictions.append(matching.decode(events, enable_correlations=True))
        return np.array(predictions)

    def by_pymatching(self) -> np.ndarray:
        """The same without correlations, for which a check matrix is ten times as quick to load."""
        edges = pymatching.Matching.from_detector_error_model(error_model(self.exact)).edges()
        columns = {frozenset({u, v} - {None}): column for column, (u, v, _) in enumerate(edges)}
        places = np.array([(end, column) for ends, column in columns.items() for end in ends]).T
        checks = csc_matrix((np.ones(places.shape[1], np.uint8), tuple(places)))
        faults = csc_matrix([[len(data["fault_ids"]) for _, _, data in edges]], dtype=np.uint8)
        gates = 1 - 2 * np.array([data["error_probability"] for _, _, data in edges])
        flipped = np.array(
            [columns[frozenset(effect) - {self.circuit.num_detectors}] for effect in self._effects()]
        )
        predictions = []
        for events, chances in zip(self.events, self.chances, strict=True):
            np.multiply.at(bias := gates.copy(), flipped, 1 - 2 * chances)
            matching = pymatching.Matching(checks, np.log((1 + bias) / (1 - bias)), faults_matrix=faults)
            predictions.append(matching.decode(events))
        return np.array(predictions)


def by_device(device: seamgrid.Device, shots: GaussianShots, *, soft: bool) -> np.ndarray:
    """As a stream in this process, from measurements. Returns the predicted flips."""
    answers = []
    for bits, chances in zip(shots.results, shots.chances, strict=True):
        device.append_measurements(bits, flip_probabilities=chances if soft else None)
        answers += [update.observables for update in iter(device.poll, None) if update.completes_shot]
    return np.not_equal(answers, shots.flips)


def measure(point: str, args: argparse.Namespace) -> dict[str, object]:
    distance, p, readout = point.split(":")
    shots = GaussianShots(int(distance), float(p), float(readout), args.shots)
    decoder, packed = seamgrid.Decoder(shots.circuit), np.packbits(shots.events, axis=1, bitorder="little")
    ways: dict[str, Callable[[], np.ndarray]] = {
        "hard": lambda: decoder.decode_batch(packed, bit_packed_shots=True),
        "soft": lambda: decoder.decode_batch(
            packed, bit_packed_shots=True, measurement_flip_probabilities=shots.chances
        ),
        "hard stream": partial(by_device, seamgrid.Device(shots.circuit), shots, soft=False),
        "soft stream": partial(
            by_device, seamgrid.Device(shots.circuit, soft_readout=True), shots, soft=True
        ),
    }
    errors = {name: shots.errors(decode()) for name, decode in ways.items()}
    us: dict[str, list[float]] = {name: [] for name in ways}
    for name, decode in list(ways.items()) * 5:
        start = time.thread_time()
        decode()
        us[name].append(round(1e6 * (time.thread_time() - start) / args.shots, 2))
    for peer in args.peers:
        decode = shots.by_correlated_pymatching if peer == "correlated" else shots.by_pymatching
        errors[f"{peer} PyMatching"] = shots.errors(decode())
    return {
        "point": point,
        "shots": args.shots,
        "errors": errors,
        "us": {name: sorted(us[name]) for name in us},
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("points", nargs="+", help="DISTANCE:GATE_NOISE:READOUT_NOISE")
    parser.add_argument("--shots", type=int, default=10_000)
    parser.add_argument(
        "--peers", nargs="*", choices=["plain", "correlated"], default=["plain", "correlated"]
    )
    args = parser.parse_args()
    for point in args.points:
        print(json.dumps(measure(point, args)), flush=True)


if __name__ == "__main__":
    main()
