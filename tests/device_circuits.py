"""Circuits for devices, and a check of their updates against Stim."""

import random
from collections.abc import Iterable, Iterator

import numpy as np
import stim

import seamgrid

_UNITARIES = [gate for gate in stim.gate_data().values() if gate.is_unitary]
_CONTROLLED = ["CX {} {}", "CY {} {}", "CZ {} {}", "CZ {1} {0}", "XCZ {1} {0}", "YCZ {1} {0}"]


def surface_code(distance: int, rounds: int, p: float = 0.01, basis: str = "z") -> stim.Circuit:
    return stim.Circuit.generated(
        f"surface_code:rotated_memory_{basis}",
        distance=distance,
        rounds=rounds,
        after_clifford_depolarization=p,
        before_round_data_depolarization=p,
        before_measure_flip_probability=p,
        after_reset_flip_probability=p,
    )


def echoed_repetition_code(rounds: int) -> stim.Circuit:
    """As hardware runs it: sweep bits set the data, which flips in each round, and no check is ever reset."""
    cycle = "X 0 2 4 \n X_ERROR(0.05) 0 2 4 \n CX 0 1 2 3 2 1 4 3 \n X_ERROR(0.03) 1 3 \n M 1 !3"
    return stim.Circuit(f"""
        X 2
        CX sweep[0] 0 sweep[1] 2 sweep[2] 4
        {cycle}
        DETECTOR rec[-2] \n DETECTOR rec[-1]
        {cycle}
        DETECTOR rec[-2] \n DETECTOR rec[-1]
        REPEAT {rounds - 2} {{
            {cycle}
            DETECTOR rec[-2] rec[-6] \n DETECTOR rec[-1] rec[-5]
        }}
        M(0.03) 0 2 4
        DETECTOR rec[-3] rec[-2] rec[-5] rec[-7] \n DETECTOR rec[-2] rec[-1] rec[-4] rec[-6]
        OBSERVABLE_INCLUDE(0) rec[-2]
    """)


def random_clifford_circuit(seed: int, qubits: int = 4) -> stim.Circuit:
    """Any of Stim's gates, with feedback and sweep bits, and a detector for each determined parity."""
    draw = random.Random(seed)
    lines = ["M 0"]

    def product() -> str:
        return "*".join(
            draw.choice(["", "!"]) + draw.choice("XYZ") + str(q) for q in draw.sample(range(qubits), 3)
        )

    for _ in range(120):
        gate, (a, b) = draw.choice(_UNITARIES), draw.sample(range(qubits), 2)
        targets = product() if gate.takes_pauli_targets else f"{a} {b}"
        basis, sign = draw.choice("XYZ"), draw.choice(["", "!"])
        others = [
            *(f"M{basis} {sign}{a} {b}", f"MR{basis} {sign}{a}", f"R{basis} {a}", f"MPP {product()}"),
            *(f"M{basis}{basis} {sign}{a} {b}", f"MPAD {a % 2}", f"HERALDED_ERASE(0.1) {a}"),
            draw.choice(_CONTROLLED).format("rec[-1]", a),
            draw.choice(_CONTROLLED).format(f"sweep[{b}]", a),
        ]
        lines += [f"{gate.name}[a # tag] {targets}", draw.choice(others)]
    circuit = stim.Circuit("\n".join(lines))
    # The parities that are determined are those that no two noiseless shots differ in.
    count = circuit.num_measurements
    shots = circuit.without_noise().compile_sampler(seed=seed).sample(count + 64)
    basis_by_top: dict[int, tuple[int, int]] = {}
    for k, column in enumerate((shots ^ shots[0]).T):
        bits, members = int.from_bytes(np.packbits(column).tobytes()), 1 << k
        while other := basis_by_top.get(bits.bit_length()):
            bits, members = bits ^ other[0], members ^ other[1]
        if bits:
            basis_by_top[bits.bit_length()] = bits, members
        else:
            circuit.append("DETECTOR", [stim.target_rec(m - count) for m in range(count) if members >> m & 1])
    return circuit


def pieces(bits: np.ndarray, seed: int, mean: int) -> Iterator[np.ndarray]:
    """Cut at random places. Some are empty, and some far longer than `mean`."""
    draw, flat, start = np.random.default_rng(seed), bits.ravel(), 0
    while start < len(flat):
        size = int(draw.exponential(mean * draw.choice([0.03, 0.3, 3])))
        yield flat[start : start + size]
        start += size


def raw_observables(circuit: stim.Circuit, measurements: np.ndarray) -> np.ndarray:
    parities, count = np.zeros((len(measurements), circuit.num_observables), bool), 0
    for step in circuit.flattened():
        count += step.num_measurements
        if step.name == "OBSERVABLE_INCLUDE":
            for target in step.targets_copy():
                parities[:, int(step.gate_args_copy()[0])] ^= measurements[:, count + target.value]
    return parities


def events_of(updates: Iterable[seamgrid.Update], shots: int, detectors: int) -> np.ndarray:
    """Those that the updates' edges cancel, and so those that the device found."""
    ends = np.zeros((shots, detectors + 1), np.int64)
    for update in updates:
        np.add.at(ends[update.shot], update.edges.ravel(), 1)
    return ends[:, :-1] % 2 == 1


def check_updates(
    updates: list[seamgrid.Update],
    circuit: stim.Circuit,
    measurements: np.ndarray,
    model: seamgrid.Model,
    sweep_bits: np.ndarray | None = None,
) -> None:
    events = circuit.compile_m2d_converter().convert(
        measurements=measurements, sweep_bits=sweep_bits, append_observables=False
    )
    assert np.array_equal(events_of(updates, *events.shape), events)
    last = [update for update in updates if update.completes_shot]
    assert [update.shot for update in last] == list(range(len(measurements)))
    predictions = seamgrid.Decoder(model).decode_batch(events)
    assert np.array_equal([update.prediction for update in last], predictions)
    assert np.array_equal(
        [update.observables for update in last], raw_observables(circuit, measurements) ^ predictions
    )
    assert all(update.final.all() for update in last)
