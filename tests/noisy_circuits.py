"""Circuits with exclusive channels, and the exact statistics of a table of cases."""

import itertools
import random
import re

import numpy as np
import stim
from scipy import sparse

from seamgrid.circuits import modular_memory


def biased_seam(rounds: int) -> stim.Circuit:
    shares = [10 if case in (3, 12, 15) else 1 for case in range(1, 16)]
    channel = f"PAULI_CHANNEL_2({','.join(str(0.1 * share / sum(shares)) for share in shares)})"
    text = str(modular_memory(distance=3, rounds=rounds, p_bulk=0.001))
    return stim.Circuit(text.replace("DEPOLARIZE2(0.1)", channel))


def noisy_idling(rounds: int, channel: str) -> stim.Circuit:
    """A memory whose data qubits go through the channel in each round. Each herald is a detector."""
    heralds = stim.Circuit(f"{channel} 0").num_measurements * 9
    lines = []
    for line in str(modular_memory(distance=3, rounds=rounds, p_bulk=0.001, modules=(1, 1))).split("\n"):
        if line.strip().startswith("DEPOLARIZE1(0.001) 0 "):
            lines.append(line.replace("DEPOLARIZE1(0.001)", channel))
            lines += [f"DETECTOR(0, 0, {int(line[0] == ' ')}) rec[-{k + 1}]" for k in range(heralds)]
        elif line.startswith("    DETECTOR"):
            lines.append(re.sub(r"-(\d+)\]$", lambda back: f"-{int(back[1]) + heralds}]", line))
        else:
            lines.append(line)
    return stim.Circuit("\n".join(lines))


def else_chain(rounds: int) -> stim.Circuit:
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=3,
        rounds=rounds,
        before_round_data_depolarization=0.5,
        before_measure_flip_probability=0.01,
    )
    chain = "E(0.05) X0\nELSE_CORRELATED_ERROR(0.06) X2\nELSE_CORRELATED_ERROR(0.07) X4"
    return stim.Circuit(str(code).replace("DEPOLARIZE1(0.5) 0 2 4", chain))


MEMORIES = {
    "two_qubit_channel": biased_seam,
    "one_qubit_channel": lambda rounds: noisy_idling(rounds, "PAULI_CHANNEL_1(0.04, 0, 0.06)"),
    "erasure": lambda rounds: noisy_idling(rounds, "HERALDED_ERASE(0.15)"),
    "heralded_channel": lambda rounds: noisy_idling(rounds, "HERALDED_PAULI_CHANNEL_1(0.05, 0.06, 0, 0.03)"),
    "else_chain": else_chain,
}


class RandomCircuit:
    """Nested loops, feedback and long lookbacks on three Bell pairs and two bits. No result is random."""

    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._measured = 0
        self.circuit = stim.Circuit("\n".join(["H 0 2 4\nCX 0 1 2 3 4 5", *self._block(0)]))

    def _chances(self, count: int) -> str:
        rng = self._rng
        shares = [rng.choice([0, rng.random()]) for _ in range(count - 1)] + [rng.random()]
        total = rng.choice([0.002, 0.05, 0.3, 0.999]) / sum(shares)
        return ",".join(repr(total * share) for share in rng.sample(shares, count))

    def _record(self) -> str:
        return f"rec[-{self._rng.randint(1, max(min(self._measured, self._rng.choice([2, 4, 12])), 1))}]"

    def _block(self, depth: int) -> list[str]:
        rng = self._rng
        lines = []
        for _ in range(rng.randint(1, 7) if depth else 12):
            if self._measured and depth < 2 and rng.random() < 0.1:
                passes = rng.choice([1, 2, 3, 9, 14] if depth else [2, 7, 20, 33])
                lines += [f"REPEAT {passes} {{", *self._block(depth + 1), "}"]
            else:
                lines.append(self._step())
                self._measured += stim.Circuit(lines[-1]).num_measurements
        return lines

    def _step(self) -> str:
        rng, chances = self._rng, self._chances
        a, b = rng.sample(range(8), 2)
        left = 2 * rng.randrange(3)
        pair = f"{left} {left + 1}"
        links = [
            f"ELSE_CORRELATED_ERROR({chances(1)}) {rng.choice('XYZ')}{rng.randrange(8)}"
            for _ in range(rng.randrange(4))
        ]
        measure = f"MPP(0.01) X{left}*X{left + 1} Z{left}*Z{left + 1}\nDETECTOR rec[-1]\nDETECTOR rec[-2]"
        reset = f"R {pair} 6 7\nH {left}\nCX {pair}"
        steps = [
            f"PAULI_CHANNEL_1({chances(3)}) {a} {b} {a}",
            f"PAULI_CHANNEL_2[a tag)]({chances(15)}) {a} {b} {pair}",
            f"HERALDED_ERASE({chances(1)}) {a} {b}\nDETECTOR rec[-1]",
            f"HERALDED_PAULI_CHANNEL_1({chances(4)}) {a}\nDETECTOR rec[-1]",
            "\n".join([f"E({chances(1)}) X{a} Z{b}", *links]),
            f"DEPOLARIZE2(0.0123456789) {a} {b}",
            "CX 6 7\nMR 6 7\nDETECTOR(1, 2) rec[-1] rec[-2]\nSHIFT_COORDS(0, 1)",
            f"DETECTOR {self._record()} {self._record()}",
            f"OBSERVABLE_INCLUDE({rng.randrange(2)}) {self._record()}",
            f"CX {self._record()} {a}",
            f"H {pair}\nCX 6 {a % 6}",
            measure,
            reset,
        ]
        step = rng.choice(steps) if self._measured else measure
        return f"{step}\n{reset}" if rng.random() < 0.3 else step


def _modulo_two(matrix: sparse.csr_array) -> sparse.csr_array:
    matrix.data %= 2
    matrix.eliminate_zeros()
    return matrix


class CaseTable:
    """The unrolled cases of a noise text or an error model. Columns are detectors, and then observables."""

    def __init__(self, text: str, circuit: stim.Circuit) -> None:
        self.width = circuit.num_detectors + circuit.num_observables
        errors = [step for step in stim.DetectorErrorModel(text).flattened() if step.type == "error"]
        flips = [
            (row, target.val + circuit.num_detectors * target.is_logical_observable_id())
            for row, error in enumerate(errors)
            for target in error.targets_copy()
            if not target.is_separator()
        ]
        places = np.array(flips, int).reshape(-1, 2).T
        self._flips = _modulo_two(
            sparse.csr_array((np.ones(len(flips), int), places), (len(errors), self.width))
        )
        groups = np.cumsum([error.tag != "else" for error in errors], dtype=int)
        chances = [error.args_copy()[0] for error in errors]
        self._by_group = sparse.csr_array(
            (chances, (groups, range(len(errors)))), (len(errors) + 1, len(errors))
        )

    def related_sets(self, rng: random.Random, each: int) -> sparse.csr_array:
        """A row for every column, and for sets of 2 to 6 that grow along shared errors."""
        near = (self._flips.T @ self._flips + sparse.eye_array(self.width)).tolil().rows
        sets = [{column} for column in range(self.width)]
        for size in (2, 3, 4, 6) * each:
            sets.append({rng.randrange(self.width)})
            for _ in range(4 * size):
                if len(sets[-1]) < size:
                    sets[-1].add(rng.choice(near[rng.choice(sorted(sets[-1]))]))
        starts = np.cumsum([0, *map(len, sets)])
        columns = list(itertools.chain(*sets))
        return sparse.csr_array((np.ones(starts[-1], int), columns, starts), (len(sets), self.width))

    def odd_chances(self, sets: sparse.csr_array) -> np.ndarray:
        """The exact chance that each set has odd parity."""
        chances = (self._by_group @ _modulo_two(self._flips @ sets.T)).tocsc()
        biases = [np.prod(1 - 2 * chances.data[a:b]) for a, b in itertools.pairwise(chances.indptr)]
        return (1 - np.array(biases)) / 2


def worst_score(shots: np.ndarray, sets: sparse.csr_array, chances: np.ndarray) -> float:
    """How far the sets' parities are from their chances, in standard deviations by likelihood ratio."""
    packed = np.ascontiguousarray(np.packbits(shots, axis=0).T)
    parities = np.bitwise_xor.reduceat(packed[sets.indices], sets.indptr[:-1])
    odd = np.bitwise_count(parities).sum(axis=1, dtype=np.int64)
    total = len(shots)
    wanted = np.clip(total * chances, 1e-13, total - 1e-7)
    sides = [(odd, wanted), (total - odd, total - wanted)]
    deviance = sum(seen * np.log(np.maximum(seen, 1e-300) / expected) for seen, expected in sides)
    return float(np.sqrt(2 * np.max(deviance)))
