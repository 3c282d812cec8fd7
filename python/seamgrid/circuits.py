"""Stim circuits of modular surface-code memories, and their detector error models.

As a program, this prints a circuit or its model:

    python -m seamgrid.circuits --distance 15 --rounds 45 --p_bulk 0.001 > memory.stim
    python -m seamgrid.circuits --distance 15 --rounds 45 --p_bulk 0.001 --dem > memory.dem
    python -m seamgrid.circuits --circuit memory.stim --dem > memory.dem
"""

import argparse
import hashlib
import sys
from collections.abc import Sequence
from pathlib import Path

import stim

from seamgrid import _exact_noise, _probes

__all__ = ["error_model", "modular_memory"]

_Qubit = tuple[int, int]

# The data qubit that a check meets in each of a round's four steps. These orders keep the code distance.
_STEPS = {
    "X": ((1, 1), (-1, 1), (1, -1), (-1, -1)),
    "Z": ((1, 1), (1, -1), (-1, 1), (-1, -1)),
}


class _Layout:
    """One rotated surface code over all modules. Data qubits sit at odd x and y, checks at even ones."""

    def __init__(self, distance: int, modules: tuple[int, int]) -> None:
        self._distance = distance
        self._modules = modules
        width, height = modules[0] * distance, modules[1] * distance
        self.data = [(2 * i + 1, 2 * j + 1) for j in range(height) for i in range(width)]
        self.checks: dict[_Qubit, str] = {}
        for j in range(height + 1):
            for i in range(width + 1):
                basis = "X" if (i + j) % 2 else "Z"
                on_other_side = i in (0, width) if basis == "X" else j in (0, height)
                if not on_other_side:
                    self.checks[2 * i, 2 * j] = basis
        self.index = {qubit: k for k, qubit in enumerate([*self.data, *self.checks])}

    def module(self, qubit: _Qubit) -> tuple[int, int]:
        side = 2 * self._distance
        return min(qubit[0] // side, self._modules[0] - 1), min(qubit[1] // side, self._modules[1] - 1)

    def neighbour(self, check: _Qubit, step: tuple[int, int]) -> _Qubit | None:
        qubit = (check[0] + step[0], check[1] + step[1])
        return qubit if qubit in self.index else None

    def gate(self, name: str, qubits: Sequence[_Qubit]) -> list[str]:
        """A line of circuit text, which Stim reads much faster than it takes `append` calls."""
        return [" ".join([name, *(str(self.index[qubit]) for qubit in qubits)])] if qubits else []


def _round(layout: _Layout, p_bulk: float, p_seam: float) -> list[str]:
    """Measures and resets every check once."""
    checks = list(layout.checks)
    x_checks = [check for check, basis in layout.checks.items() if basis == "X"]
    hadamards = [*layout.gate("H", x_checks), *layout.gate(f"DEPOLARIZE1({p_bulk})", x_checks), "TICK"]
    lines = ["TICK", *layout.gate(f"DEPOLARIZE1({p_bulk})", layout.data), *hadamards]
    for step in range(4):
        within: list[_Qubit] = []
        across: list[_Qubit] = []
        for check, basis in layout.checks.items():
            if data := layout.neighbour(check, _STEPS[basis][step]):
                pairs = within if layout.module(check) == layout.module(data) else across
                pairs += (check, data) if basis == "X" else (data, check)
        lines += layout.gate("CX", within + across)
        lines += layout.gate(f"DEPOLARIZE2({p_bulk})", within)
        lines += layout.gate(f"DEPOLARIZE2({p_seam})", across)
        lines.append("TICK")
    flips = layout.gate(f"X_ERROR({p_bulk})", checks)
    return [*lines, *hadamards, *flips, *layout.gate("MR", checks), *flips]


def _records(offsets: Sequence[int]) -> str:
    return " ".join(f"rec[{offset}]" for offset in offsets)


def modular_memory(
    *,
    distance: int,
    rounds: int,
    p_bulk: float,
    p_seam: float = 0.1,
    modules: tuple[int, int] = (2, 1),
    basis: str = "Z",
) -> stim.Circuit:
    """A memory experiment on square patches that are merged into one rotated surface code.

    Args:
        distance: The side of one module's patch.
        rounds: How often the checks are measured.
        p_bulk: The noise on every gate, reset, measurement and idle round, as in Stim's own circuits.
        p_seam: The two-qubit depolarizing noise on gates between modules, in place of `p_bulk`.
        modules: Columns and rows of modules.
        basis: "X" or "Z". With one row of modules, Z fails along the seams.

    Detector coordinates are (x, y, round).
    """
    if min(distance, rounds, *modules) < 1:
        raise ValueError(f"distance {distance}, rounds {rounds} and modules {modules} must all be 1 or more")
    if basis not in _STEPS:
        raise ValueError(f"the basis is {basis!r}; expected 'X' or 'Z'")
    layout = _Layout(distance, modules)
    checks = list(layout.checks)
    one_round = _round(layout, p_bulk, p_seam)
    data_flips = layout.gate(f"{'Z' if basis == 'X' else 'X'}_ERROR({p_bulk})", layout.data)
    # Each qubit's place in the measurement record, just after all of its kind were measured.
    record = {qubit: k - len(group) for group in (checks, layout.data) for k, qubit in enumerate(group)}
    basis_checks = [check for check in checks if layout.checks[check] == basis]

    def detector(check: _Qubit, time: int, offsets: Sequence[int]) -> str:
        return f"DETECTOR({check[0]}, {check[1]}, {time}) {_records(offsets)}"

    lines = [f"QUBIT_COORDS({x}, {y}) {k}" for (x, y), k in layout.index.items()]
    lines += layout.gate(f"R{basis}", layout.data) + data_flips
    lines += layout.gate("R", checks) + layout.gate(f"X_ERROR({p_bulk})", checks)
    lines += one_round + [detector(check, 0, [record[check]]) for check in basis_checks]
    if rounds > 1:
        lines += [f"REPEAT {rounds - 1} {{", *one_round, "SHIFT_COORDS(0, 0, 1)"]
        lines += [detector(check, 0, [record[check], record[check] - len(checks)]) for check in checks]
        lines.append("}")
    lines += data_flips + layout.gate(f"M{basis}", layout.data)
    for check in basis_checks:
        support = [record[data] for step in _STEPS["X"] if (data := layout.neighbour(check, step))]
        lines.append(detector(check, 1, [*support, record[check] - len(layout.data)]))
    logical = [record[data] for data in layout.data if data[0 if basis == "X" else 1] == 1]
    lines.append(f"OBSERVABLE_INCLUDE(0) {_records(logical)}")
    return stim.Circuit("\n".join(lines))


def error_model(circuit: stim.Circuit) -> stim.DetectorErrorModel:
    """The circuit's errors, split into graph-like pieces as sinter splits them, with loops kept folded."""
    return circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)


def _device(circuit: stim.Circuit) -> str:
    """All that a sweep needs of a circuit, as src/sweep/devices/model_cache.cc reads it."""
    sources = b"".join(
        Path(file).read_bytes() for file in (__file__, _exact_noise.__file__, _probes.__file__)
    )
    text = f"# {stim.__version__} {hashlib.sha256(sources).hexdigest()}\n{error_model(circuit)}"
    noise = _exact_noise.exact_noise(circuit)
    return text if noise is None else f"{text}\n# Exact noise\n{noise}"


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m seamgrid.circuits", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--circuit", type=Path, help="read this circuit instead of building one")
    source.add_argument("--distance", type=int, help="of one module")
    parser.add_argument("--modules", type=int, nargs=2, default=(2, 1), metavar=("COLUMNS", "ROWS"))
    parser.add_argument("--rounds", type=int, help="default: three times the distance")
    parser.add_argument("--p_bulk", type=float, default=0.001)
    parser.add_argument("--p_seam", type=float, default=0.1)
    parser.add_argument("--basis", type=str.upper, choices=list(_STEPS), default="Z")
    parser.add_argument("--dem", action="store_true", help="print the detector error model")
    parser.add_argument("--device", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    try:
        if args.circuit:
            circuit = stim.Circuit(args.circuit.read_text(encoding="utf-8-sig"))
        else:
            circuit = modular_memory(
                distance=args.distance,
                rounds=3 * args.distance if args.rounds is None else args.rounds,
                p_bulk=args.p_bulk,
                p_seam=args.p_seam,
                modules=(args.modules[0], args.modules[1]),
                basis=args.basis,
            )
        if args.device:
            print(_device(circuit))
        else:
            print(f"{error_model(circuit)}\n# Made by Stim {stim.__version__}" if args.dem else circuit)
    except (OSError, ValueError, IndexError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
