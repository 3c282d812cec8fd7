"""Random codes, each written in several ways. All must decode alike, and as Stim and PyMatching say."""

import random
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pymatching
import pytest
import stim

import seamgrid
from decode.test_decode_rule import compare
from device_circuits import check_updates
from devices.test_soft_circuits import soft_edges, with_readout
from devices.test_soft_readout import Record
from seamgrid.circuits import error_model
from variants import basis_at, memory, renumbered, with_erasure

READOUT = 0.02
FLIPS = [
    "X_ERROR({1}) {0}",
    "PAULI_CHANNEL_1(0, {1}, 0) {0}",
    "E({1}) X{0}",
    "Y_ERROR({1}) {0} \n X_ERROR(0) {0}",
]
SEEDS = range(24)


@dataclass(frozen=True)
class Code:
    """A repetition code. Its data are qubits 0 on, and its checks' qubits 10 on."""

    bits: int
    passes: int
    resets: tuple[str, ...]  #: By check: "gate", "feedback" or "none".
    folded: int  #: This bit is read as its parity with the first, unless it is 0.
    coin: bool  #: A result from before the loop sets the logical state.
    flip: str = (
        ""  #: How readout noise is written where a flip can stand for it. By default it is an argument.
    )
    order: int = 1  #: Of each round's detectors: 1 or -1.

    @staticmethod
    def draw(seed: int) -> "Code":
        draw = random.Random(seed)
        bits = draw.randint(4, 6)
        resets = tuple(draw.choices(["gate", "feedback", "none"][: 1 + seed % 3], k=bits - 1))
        return Code(bits, draw.choice([4, 24, 120]), resets, draw.choice([0, 2, 3]), seed % 4 == 0)

    def measure(self, gate: str, qubit: int) -> str:
        return (
            f"{self.flip.format(qubit, READOUT)} \n {gate} {qubit}"
            if self.flip
            else f"{gate}({READOUT}) {qubit}"
        )

    def cycle(self) -> str:
        checks = self.bits - 1
        lines = [f"X_ERROR(0.02) {q}" for q in range(self.bits)]
        for k, reset in enumerate(self.resets):
            lines += [f"X_ERROR(0.004) {10 + k}", f"CX {k} {10 + k} {k + 1} {10 + k}"]
            lines.append(self.measure("MR", 10 + k) if reset == "gate" else f"M({READOUT}) {10 + k}")
            lines += [f"CX rec[-1] {10 + k}"] * (reset == "feedback")
        for k in range(checks)[:: self.order]:
            lines.append(
                f"DETECTOR({k}, 0) rec[{k - checks}] rec[{k - checks * (2 + (self.resets[k] == 'none'))}]"
            )
        return "\n".join([*lines, "SHIFT_COORDS(0, 1)"])

    def circuit(self) -> stim.Circuit:
        bits, checks = self.bits, self.bits - 1
        lines = ["RX 9 \n M 9", *(f"CX rec[-1] {q}" for q in range(bits))] * self.coin
        lines += [
            f"M {'8 ' * 2 * checks}",
            self.cycle(),
            self.cycle(),
            f"REPEAT {self.passes} {{",
            self.cycle(),
            "}",
        ]
        lines += [f"X_ERROR(0.01) {q}" for q in range(bits)]
        lines += [f"CX 0 {self.folded}"] * bool(self.folded)
        lines += [f"Z {q} \n {self.measure('M', q)}" for q in range(bits)]
        value = [f"rec[{q - bits}]" + f" rec[{-bits}]" * (0 < q == self.folded) for q in range(bits)]
        for k in range(checks)[:: self.order]:
            last = [f"rec[{k - bits - checks * back}]" for back in (1, 2)[: 1 + (self.resets[k] == "none")]]
            lines.append(f"DETECTOR({k}, 0) {value[k]} {value[k + 1]} {' '.join(last)}")
        circuit = stim.Circuit("\n".join(lines))
        coin = f"rec[{-circuit.num_measurements}]" * self.coin
        return circuit + stim.Circuit(f"OBSERVABLE_INCLUDE(0) {value[0]} {coin}")

    def noisy_results(self) -> np.ndarray:
        return np.arange(self.circuit().num_measurements) >= self.coin + 2 * (self.bits - 1)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_spelling_has_the_same_soft_edges(seed: int) -> None:
    code = Code.draw(seed)
    circuit = code.circuit()
    events = circuit.compile_detector_sampler(seed=seed).sample(20)
    chances = 0.5 * np.random.default_rng(seed).random((20, circuit.num_measurements)) ** 6
    chances *= code.noisy_results()
    wanted = soft_edges(circuit, events, chances)
    others = [circuit.flattened(), circuit.flattened().with_inlined_feedback()]
    for other in others + [replace(code, flip=flip).circuit() for flip in FLIPS]:
        assert soft_edges(other, events, chances) == wanted


@pytest.mark.parametrize("seed", SEEDS)
def test_devices_of_any_length_agree_with_stim_and_the_decoder(seed: int) -> None:
    code = replace(Code.draw(seed), order=(-1) ** seed)
    longer = replace(code, passes=code.passes + 48).circuit()
    lengths = [(None, code.circuit())]
    if code.passes > 4 and not code.coin:
        lengths += [(seamgrid.Model.from_stim_circuit(longer).rounds, longer), (seamgrid.ENDLESS, longer)]
    for length, true in lengths:
        record = Record(true, 12 + 2000 // true.num_measurements * 5)
        record.chances[:, np.flatnonzero(~code.noisy_results())] = 0
        hard, soft = (
            seamgrid.Device(code.circuit(), rounds_per_shot=length, soft_readout=each)
            for each in (False, True)
        )
        for shot, bits in enumerate(record.bits):
            hard.end_shot(bits)
            record.send(soft, shot, len(bits))
            soft.end_shot()
        for device in (hard, soft):
            device.close()
        check_updates(list(hard), true, record.bits, seamgrid.Model.from_stim_circuit(true))
        record.check(list(soft))


@pytest.mark.parametrize("order", [1, -1])
def test_soft_errors_beside_pymatching_rebuilt_for_the_probabilities(order: int) -> None:
    totals = np.zeros(4, int)
    for seed in SEEDS:
        code = replace(Code.draw(seed), passes=8, order=order)
        decoder, draw, errors = (
            seamgrid.Decoder(code.circuit()),
            np.random.default_rng(seed),
            np.zeros(4, int),
        )
        for _ in range(8):
            chances = code.noisy_results() * draw.choice(
                [1e-4, 0.01, 0.4], len(code.noisy_results()), p=[0.7, 0.2, 0.1]
            )
            true = with_readout(code.circuit(), chances)
            events, flips = true.compile_detector_sampler(seed=seed).sample(500, separate_observables=True)
            soft = decoder.decode_batch(events, measurement_flip_probabilities=np.tile(chances, (500, 1)))
            built = seamgrid.Decoder(true).decode_batch(events)
            theirs = pymatching.Matching(error_model(true)).decode_batch(events)
            errors += [(each != flips).sum() for each in (soft, built, theirs, decoder.decode_batch(events))]
        # In one code of even distance, ties alone can part union-find from matching.
        assert errors[0] <= 1.1 * errors[1] + 2 * errors[1] ** 0.5 + 2, seed
        totals += errors
    assert totals[0] <= min(1.08 * totals[2], 0.8 * totals[3])


@pytest.mark.parametrize("seed", range(6))
def test_the_kernel_follows_the_manual_in_any_order_of_detectors(tmp_path: Path, seed: int) -> None:
    draw = random.Random(seed)
    circuit = with_erasure(memory(3, 0.008, rounds=6), 0.03)
    delays = [draw.choice([0, 3, 100, -100]) for _ in range(3)]
    dem, _ = renumbered(
        error_model(circuit), lambda x, y, t: t + delays[2 if y == -1 else int(basis_at(x, y, t))]
    )
    rows = dem.compile_sampler(seed=seed).sample(32)[0].astype(int)
    compare(tmp_path, dem, ["".join(map(str, row)) for row in rows])
