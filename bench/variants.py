"""Circuits and error models unlike the built-in one, for the benchmarks and the tests."""

import itertools
import random
import re
from collections.abc import Callable

import numpy as np
import stim


def memory(
    distance: int, p: float, *, rounds: int = 0, task: str = "rotated_memory_z", readout: float = 0
) -> stim.Circuit:
    """Stim's surface code, or another of its tasks given in full. By default it has `distance` rounds."""
    return stim.Circuit.generated(
        task if ":" in task else f"surface_code:{task}",
        distance=distance,
        rounds=rounds or distance,
        after_clifford_depolarization=p,
        after_reset_flip_probability=p,
        before_measure_flip_probability=readout or p,
        before_round_data_depolarization=p,
    )


def _rewrite_noise(circuit: stim.Circuit, rewrite: Callable[[str, float, str], str]) -> stim.Circuit:
    """Calls `rewrite(channel, p, qubits)` for each qubit or pair of each channel."""
    lines = []
    for line in str(circuit).splitlines():
        if noise := re.fullmatch(r"\s*(DEPOLARIZE1|DEPOLARIZE2|X_ERROR|Z_ERROR)\((.*)\) (.*)", line):
            name, p, targets = noise.groups()
            groups = re.findall(r"\d+ \d+" if name == "DEPOLARIZE2" else r"\d+", targets)
            lines += [rewrite(name, float(p), qubits) for qubits in groups]
        else:
            lines.append(line)
    return stim.Circuit("\n".join(lines))


def with_per_qubit_noise(circuit: stim.Circuit) -> stim.Circuit:
    """Scales the noise of each qubit and pair by its own factor, from a half to two."""
    return _rewrite_noise(
        circuit, lambda name, p, qubits: f"{name}({p * 2 ** random.Random(qubits).uniform(-1, 1)}) {qubits}"
    )


def with_xzzx_bias(circuit: stim.Circuit, bias: float) -> stim.Circuit:
    """Stim's rotated code as an XZZX code whose dephasing is `bias` times as likely as each other error."""
    dephasing = {
        str(qubit): "XZ"[int(x + y) // 2 % 2]
        for qubit, (x, y) in circuit.get_final_qubit_coordinates().items()
    }

    def biased(name: str, p: float, qubits: str) -> str:
        if not name.startswith("DEPOLARIZE"):
            return f"{name}({p}) {qubits}"
        usual = set(itertools.product(*("I" + dephasing[qubit] for qubit in qubits.split())))
        odds = [bias if case in usual else 1 for case in itertools.product("IXYZ", repeat=int(name[-1]))][1:]
        return f"PAULI_CHANNEL_{name[-1]}({', '.join(str(p * odd / sum(odds)) for odd in odds)}) {qubits}"

    return _rewrite_noise(circuit, biased)


def with_erasure(circuit: stim.Circuit, p: float) -> stim.Circuit:
    """Erases each qubit of each CX with chance p. The heralds are detectors, at y = -1."""
    result, records, time = stim.Circuit(), [], 0.0
    for operation in circuit.flattened():
        name, targets, arguments = operation.name, operation.targets_copy(), operation.gate_args_copy()
        count = result.num_measurements
        if name in ("DETECTOR", "OBSERVABLE_INCLUDE"):
            targets = [stim.target_rec(records[target.value] - count) for target in targets]
        result.append(name, targets, arguments)
        records += range(count, result.num_measurements)
        if name == "DETECTOR":
            time = arguments[-1] + 1
        elif name == "CX":
            result.append("HERALDED_ERASE", targets, p)
            for back, target in enumerate(targets, start=-len(targets)):
                result.append("DETECTOR", stim.target_rec(back), (target.value, -1, time))
    return result


def with_false_alarms(circuit: stim.Circuit, p_false: float, p_each: float) -> stim.Circuit:
    """As `with_erasure`, with the chance of a herald alone, and of one with each of X, Y and Z."""
    channel = f"HERALDED_PAULI_CHANNEL_1({p_false}, {p_each}, {p_each}, {p_each})"
    return stim.Circuit(str(with_erasure(circuit, 0.5)).replace("HERALDED_ERASE(0.5)", channel))


def without_coordinates(circuit: stim.Circuit) -> stim.Circuit:
    return stim.Circuit(re.sub(r"DETECTOR\(.*?\)", "DETECTOR", str(circuit)))


def without_loops(circuit: stim.Circuit) -> stim.Circuit:
    return circuit.flattened()


def renumbered(
    dem: stim.DetectorErrorModel, key: Callable[..., float]
) -> tuple[stim.DetectorErrorModel, np.ndarray]:
    """Sorts the detectors by `key(x, y, t)`. Also returns each one's former number."""
    former = np.argsort([key(*at) for at in dem.get_detector_coordinates().values()], kind="stable")
    numbers = np.argsort(former)
    text = re.sub(r"D(\d+)", lambda found: f"D{numbers[int(found[1])]}", str(dem.flattened()))
    return stim.DetectorErrorModel(text), former


def basis_at(x: float, y: float, _time: float) -> float:
    """Of a detector of Stim's rotated code, as 0 or 1."""
    return (x + y) // 2 % 2


def with_link(dem: stim.DetectorErrorModel, p: float) -> stim.DetectorErrorModel:
    """Joins one X and one Z detector inside Stim's rotated code, of distance 5 or more."""
    number = {tuple(at): detector for detector, at in dem.get_detector_coordinates().items()}
    return dem.flattened() + stim.DetectorErrorModel(f"error({p}) D{number[4, 4, 2]} D{number[6, 4, 2]}")


def with_shortcuts(dem: stim.DetectorErrorModel, p: float) -> stim.DetectorErrorModel:
    """Gives every third detector that has no edge to the boundary one that flips the observable."""
    flat = dem.flattened()
    pieces = (piece for error in flat if error.type == "error" for piece in error.target_groups())
    detectors = ([target.val for target in piece if target.is_relative_detector_id()] for piece in pieces)
    inner = sorted(set(range(dem.num_detectors)) - {ends[0] for ends in detectors if len(ends) == 1})
    return flat + stim.DetectorErrorModel("".join(f"error({p}) D{detector} L0\n" for detector in inner[::3]))


def single_faults(dem: stim.DetectorErrorModel) -> tuple[np.ndarray, np.ndarray]:
    """For each error, a packed row of its detectors and then a byte of its observables; and its chance."""
    errors = [error for error in dem.flattened() if error.type == "error"]
    width = (dem.num_detectors + 7) // 8 * 8
    bits = np.zeros((len(errors), width + 8), bool)
    for row, error in zip(bits, errors, strict=True):
        for target in itertools.chain(*error.target_groups()):
            row[target.val + width * target.is_logical_observable_id()] ^= True
    return np.packbits(bits, axis=1, bitorder="little"), np.array([error.args_copy()[0] for error in errors])
