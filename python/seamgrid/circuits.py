"""Stim circuits of modular surface-code memories, and their detector error models.

As a program, this prints a circuit or its model:

    python -m seamgrid.circuits --distance 15 --rounds 45 --p_bulk 0.001 > memory.stim
    python -m seamgrid.circuits --distance 15 --rounds 45 --p_bulk 0.001 --dem > memory.dem
    python -m seamgrid.circuits --circuit memory.stim --dem > memory.dem
"""

import argparse
import hashlib
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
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

    def pairs(self, step: int) -> tuple[list[_Qubit], list[_Qubit]]:
        """The control and the target of each CX in one step of a round: within modules, and across them."""
        within: list[_Qubit] = []
        across: list[_Qubit] = []
        for check, basis in self.checks.items():
            if data := self.neighbour(check, _STEPS[basis][step]):
                pairs = within if self.module(check) == self.module(data) else across
                pairs += (check, data) if basis == "X" else (data, check)
        return within, across

    def gate(self, name: str, qubits: Sequence[_Qubit]) -> list[str]:
        """A line of circuit text, which Stim reads much faster than it takes `append` calls."""
        return [" ".join([name, *(str(self.index[qubit]) for qubit in qubits)])] if qubits else []


@dataclass(frozen=True)
class _Noise:
    """The strength of each kind of noise. None means that a model has no such noise."""

    one_qubit: float
    two_qubit: float
    reset: float
    measure: float
    #: On data qubits before every round, the first included.
    before_round: float | None = None
    #: On each qubit that a layer of gates leaves out.
    idle: float | None = None
    #: More on data qubits while the checks are measured, and again while they are reset.
    readout_idle: float | None = None


_NOISE_MODELS: dict[str, Callable[[float], _Noise]] = {
    "uniform": lambda p: _Noise(p, p, p, p, before_round=p),
    "si1000": lambda p: _Noise(p / 10, p, 2 * p, 5 * p, idle=p / 10, readout_idle=2 * p),
}
_SEAMS = ("direct", "teleported")


class _Rounds:
    """Writes the rounds of a memory. Each measures and resets every check once, and the checks come last."""

    def __init__(
        self, layout: _Layout, noise: _Noise, p_seam: float, p_wait: float, teleported: bool
    ) -> None:
        self._layout = layout
        self._noise = noise
        self._p_seam = p_seam
        self._p_wait = p_wait
        self._teleported = teleported
        self._steps = [layout.pairs(step) for step in range(4)]
        #: In each round. A teleported gate makes two.
        self.measurements = len(layout.checks) + teleported * sum(len(across) for _, across in self._steps)

    def round(self, *, is_first: bool) -> list[str]:
        layout, noise = self._layout, self._noise
        checks = list(layout.checks)
        x_checks = [check for check, basis in layout.checks.items() if basis == "X"]
        hadamards = [*layout.gate("H", x_checks), *self._depolarize(noise.one_qubit, x_checks)]
        hadamards += [*self._idle(x_checks), "TICK"]
        # The data qubits' wait for the round before is counted here, since the last round measures them too.
        waits = [noise.before_round, self._p_wait or None]
        waits += [] if is_first else [noise.idle, noise.readout_idle] * 2
        lines = ["TICK", *(line for p in waits for line in self._depolarize(p, layout.data)), *hadamards]
        for within, across in self._steps:
            lines += layout.gate("CX", within if self._teleported else within + across)
            lines += layout.gate(f"DEPOLARIZE2({noise.two_qubit})", within)
            if self._teleported:
                lines += self._teleport(across)
            else:
                lines += layout.gate(f"DEPOLARIZE2({self._p_seam})", across)
            lines += [*self._idle(within + across), "TICK"]
        lines += hadamards + layout.gate(f"X_ERROR({noise.measure})", checks) + layout.gate("MR", checks)
        return lines + layout.gate(f"X_ERROR({noise.reset})", checks)

    def _depolarize(self, p: float | None, qubits: Sequence[_Qubit]) -> list[str]:
        return [] if p is None else self._layout.gate(f"DEPOLARIZE1({p})", qubits)

    def _idle(self, busy: Sequence[_Qubit]) -> list[str]:
        left_out = self._layout.index.keys() - set(busy)
        return self._depolarize(self._noise.idle, sorted(left_out, key=self._layout.index.__getitem__))

    def _teleport(self, pairs: Sequence[_Qubit]) -> list[str]:
        """A CX for each control and target, through a Bell pair that has a half beside each."""
        index = self._layout.index
        controls, targets = ([index[qubit] for qubit in pairs[end::2]] for end in (0, 1))
        count = len(controls)
        near, far = (range(len(index) + end, len(index) + 2 * count, 2) for end in (0, 1))
        results = [f"rec[{k}]" for k in range(-2 * count, 0)]

        def gate(name: str, *columns: Sequence[object]) -> str:
            return " ".join([name, *(str(target) for row in zip(*columns, strict=True) for target in row)])

        lines = [
            *(gate("RX", near), gate("R", far), gate("CX", near, far)),
            gate(f"DEPOLARIZE2({self._p_seam})", near, far),
            gate("CX", controls, near, far, targets),
            gate(f"DEPOLARIZE2({self._noise.two_qubit})", controls, near, far, targets),
            *(gate(f"M({self._noise.measure})", near), gate(f"MX({self._noise.measure})", far)),
            *(gate("CX", results[:count], targets), gate("CZ", results[count:], controls)),
        ]
        return lines if pairs else []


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
    noise: str = "uniform",
    seam: str = "direct",
    p_wait: float = 0,
) -> stim.Circuit:
    """A memory experiment on square patches that are merged into one rotated surface code.

    Args:
        distance: The side of one module's patch.
        rounds: How often the checks are measured.
        p_bulk: The strength of `noise`.
        p_seam: The two-qubit depolarizing noise of each `seam` gate.
        modules: Columns and rows of modules.
        basis: "X" or "Z". With one row of modules, Z fails along the seams.
        noise: "uniform" has `p_bulk` on every gate, reset, measurement and idle round, as Stim's own circuits
            do. "si1000" is the superconducting-inspired model, with `p_bulk` on two-qubit gates.
        seam: "direct" gates between modules have `p_seam` in place of `p_bulk`. "teleported" ones each use
            a Bell pair that has it, and two local gates and measurements.
        p_wait: Depolarizing noise on every data qubit before each round, while modules wait for their links.

    Detector coordinates are (x, y, round).
    """
    if min(distance, rounds, *modules) < 1:
        raise ValueError(f"distance {distance}, rounds {rounds} and modules {modules} must all be 1 or more")
    if basis not in _STEPS:
        raise ValueError(f"the basis is {basis!r}; expected 'X' or 'Z'")
    if noise not in _NOISE_MODELS:
        raise ValueError(f"the noise is {noise!r}; expected 'uniform' or 'si1000'")
    if seam not in _SEAMS:
        raise ValueError(f"the seam is {seam!r}; expected 'direct' or 'teleported'")
    layout = _Layout(distance, modules)
    checks = list(layout.checks)
    rates = _NOISE_MODELS[noise](p_bulk)
    writer = _Rounds(layout, rates, p_seam, p_wait, seam == "teleported")
    data_flip = "Z_ERROR" if basis == "X" else "X_ERROR"
    # Each qubit's place in the measurement record, just after all of its kind were measured.
    record = {qubit: k - len(group) for group in (checks, layout.data) for k, qubit in enumerate(group)}
    basis_checks = [check for check in checks if layout.checks[check] == basis]

    def detector(check: _Qubit, time: int, offsets: Sequence[int]) -> str:
        return f"DETECTOR({check[0]}, {check[1]}, {time}) {_records(offsets)}"

    lines = [f"QUBIT_COORDS({x}, {y}) {k}" for (x, y), k in layout.index.items()]
    lines += layout.gate(f"R{basis}", layout.data) + layout.gate(f"{data_flip}({rates.reset})", layout.data)
    lines += layout.gate("R", checks) + layout.gate(f"X_ERROR({rates.reset})", checks)
    lines += writer.round(is_first=True) + [detector(check, 0, [record[check]]) for check in basis_checks]
    if rounds > 1:
        lines += [f"REPEAT {rounds - 1} {{", *writer.round(is_first=False), "SHIFT_COORDS(0, 0, 1)"]
        lines += [
            detector(check, 0, [record[check], record[check] - writer.measurements]) for check in checks
        ]
        lines.append("}")
    lines += layout.gate(f"{data_flip}({rates.measure})", layout.data) + layout.gate(f"M{basis}", layout.data)
    for check in basis_checks:
        support = [record[data] for step in _STEPS["X"] if (data := layout.neighbour(check, step))]
        lines.append(detector(check, 1, [*support, record[check] - len(layout.data)]))
    logical = [record[data] for data in layout.data if data[0 if basis == "X" else 1] == 1]
    lines.append(f"OBSERVABLE_INCLUDE(0) {_records(logical)}")
    return stim.Circuit("\n".join(lines))


def error_model(circuit: stim.Circuit) -> stim.DetectorErrorModel:
    """The circuit's errors, split into graph-like pieces as sinter splits them, with loops kept folded.

    It is for decoding. Stim's splitting can change what an error flips, so draw shots from the circuit.
    """
    try:
        return circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
    except (ValueError, IndexError) as error:
        # The rest of Stim's message advises a flag whose model no matching decoder can use.
        cause = str(error).partition("\n\n")[0]
    from seamgrid._core import Error  # Only a refusal needs the extension module.

    try:
        _whole_errors(circuit)
    except (ValueError, IndexError) as error:  # Splitting wasn't the trouble.
        raise Error(str(error)) from None
    raise Error(
        "the circuit isn't graph-like: Stim can't split its errors into pieces of at most two detectors. "
        "Colour codes, bivariate bicycle codes and transversal CNOTs need a decoder for hypergraphs. If this "
        "should be a matching code, let each detector compare a check with its last measurement, or leave "
        f"out the detectors that the observable doesn't need. Stim says: {cause}"
    )


def _whole_errors(circuit: stim.Circuit) -> stim.DetectorErrorModel:
    return circuit.without_tags().detector_error_model(approximate_disjoint_errors=True)


def _device(circuit: stim.Circuit) -> str:
    """All that a sweep needs of a circuit, as src/sweep/devices/model_cache.cc reads it."""
    sources = b"".join(
        Path(file).read_bytes() for file in (__file__, _exact_noise.__file__, _probes.__file__)
    )
    text = f"# {stim.__version__} {hashlib.sha256(sources).hexdigest()}\n{error_model(circuit)}"
    # Decomposing can change what an error flips, so the sweep compares the model with these.
    text += f"\n# Whole errors\n{_whole_errors(circuit)}"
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
    parser.add_argument("--noise", type=str.lower, choices=list(_NOISE_MODELS), default="uniform")
    parser.add_argument("--seam", type=str.lower, choices=_SEAMS, default="direct")
    parser.add_argument("--p_wait", type=float, default=0, help="on data qubits, before each round")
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
                noise=args.noise,
                seam=args.seam,
                p_wait=args.p_wait,
            )
        if args.device:
            print(_device(circuit))
        else:
            print(f"{error_model(circuit)}\n# Made by Stim {stim.__version__}" if args.dem else circuit)
    except (OSError, ValueError, IndexError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
