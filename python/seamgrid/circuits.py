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

    def needs_link(self, check: _Qubit) -> bool:
        support = (self.neighbour(check, step) for step in _STEPS["X"])
        return any(self.module(data) != self.module(check) for data in support if data)

    def pairs(self, step: int, checks: Sequence[_Qubit]) -> tuple[list[_Qubit], list[_Qubit]]:
        """The control and the target of each CX in one step of a round: within modules, and across them."""
        within: list[_Qubit] = []
        across: list[_Qubit] = []
        for check in checks:
            basis = self.checks[check]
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


@dataclass(frozen=True)
class _Links:
    """The gates between modules."""

    noise: float
    is_teleported: bool
    loss: float
    every: int
    wait: float


class _Writer:
    """Writes a memory's rounds in order, and keeps count of their measurements."""

    def __init__(self, layout: _Layout, noise: _Noise, links: _Links, basis: str) -> None:
        self._layout = layout
        self._noise = noise
        self._links = links
        self._basis = basis
        self._measured = 0
        self._latest: dict[_Qubit, int] = {}  # Each qubit's last measurement.

    def round(self, number: int) -> list[str]:
        """It measures and resets each check once, unless that needs a link and this round has none."""
        layout, noise = self._layout, self._noise
        has_links = number % self._links.every == 0
        checks = [check for check in layout.checks if has_links or not layout.needs_link(check)]
        starts_period = number != 0 and self._phase(number) == 0

        def idle(busy: Sequence[_Qubit]) -> list[str]:
            left_out = {*layout.data, *checks} - set(busy)
            return self._depolarize(noise.idle, sorted(left_out, key=layout.index.__getitem__))

        x_checks = [check for check in checks if layout.checks[check] == "X"]
        hadamards = [*layout.gate("H", x_checks), *self._depolarize(noise.one_qubit, x_checks)]
        hadamards += [*idle(x_checks), "TICK"]
        # The data qubits' wait for the round before is counted here, since the last round measures them too.
        waits = [noise.before_round, self._links.wait or None]
        waits += [] if number == 0 else [noise.idle, noise.readout_idle] * 2
        lines = ["TICK", *(line for p in waits for line in self._depolarize(p, layout.data)), *hadamards]
        for step in range(4):
            within, across = layout.pairs(step, checks)
            uses_pairs = self._links.is_teleported or self._links.loss != 0
            lines += layout.gate("CX", within if uses_pairs else within + across)
            lines += layout.gate(f"DEPOLARIZE2({noise.two_qubit})", within)
            if uses_pairs and across:
                lines += self._teleport(across, int(starts_period), number)
            if not self._links.is_teleported:
                lines += layout.gate(f"DEPOLARIZE2({self._links.noise})", across)
            lines += [*idle(within + across), "TICK"]
        before = dict(self._latest)
        lines += hadamards + layout.gate(f"X_ERROR({noise.measure})", checks) + self._measure("MR", checks)
        lines += layout.gate(f"X_ERROR({noise.reset})", checks) + ["SHIFT_COORDS(0, 0, 1)"] * starts_period
        for check in checks:
            if check in before:
                lines.append(self._detector(check, 0, number, [self._latest[check], before[check]]))
            elif layout.checks[check] == self._basis:
                lines.append(self._detector(check, 0, number, [self._latest[check]]))
        return lines

    def readout(self, rounds: int) -> list[str]:
        """The data qubits' measurement after so many rounds, with its detectors and the observable."""
        layout, basis = self._layout, self._basis
        flip = "Z_ERROR" if basis == "X" else "X_ERROR"
        lines = layout.gate(f"{flip}({self._noise.measure})", layout.data)
        lines += self._measure(f"M{basis}", layout.data)
        for check in (check for check, its in layout.checks.items() if its == basis):
            support = [data for step in _STEPS["X"] if (data := layout.neighbour(check, step))]
            results = [self._latest[qubit] for qubit in (*support, check)]
            lines.append(self._detector(check, int(self._phase(rounds) == 0), rounds, results))
        logical = [self._latest[data] for data in layout.data if data[0 if basis == "X" else 1] == 1]
        return [*lines, f"OBSERVABLE_INCLUDE(0) {self._records(logical)}"]

    def _phase(self, number: int) -> int:
        """The first round is a period of its own. Each other period ends in a round with links."""
        return max(number - 1, 0) % self._links.every

    def _measure(self, name: str, qubits: Sequence[_Qubit]) -> list[str]:
        self._latest.update({qubit: self._measured + k for k, qubit in enumerate(qubits)})
        self._measured += len(qubits)
        return self._layout.gate(name, qubits)

    def _records(self, results: Sequence[int]) -> str:
        return " ".join(f"rec[{result - self._measured}]" for result in results)

    def _detector(self, place: tuple[float, float], later: int, number: int, results: Sequence[int]) -> str:
        phase = f", {self._phase(number)}" if self._links.every > 1 else ""
        return f"DETECTOR({place[0]}, {place[1]}, {later}{phase}) {self._records(results)}"

    def _depolarize(self, p: float | None, qubits: Sequence[_Qubit]) -> list[str]:
        return [] if p is None else self._layout.gate(f"DEPOLARIZE1({p})", qubits)

    def _teleport(self, pairs: Sequence[_Qubit], later: int, number: int) -> list[str]:
        """A CX for each control and target, through a Bell pair that has a half beside each.

        For a direct gate, the pair has no noise but its loss.
        """
        index, links = self._layout.index, self._links
        controls, targets = ([index[qubit] for qubit in pairs[end::2]] for end in (0, 1))
        count = len(controls)
        near, far = (range(len(index) + end, len(index) + 2 * count, 2) for end in (0, 1))
        results = [f"rec[{k}]" for k in range(-2 * count, 0)]

        def gate(name: str, *columns: Sequence[object]) -> str:
            return " ".join([name, *(str(target) for row in zip(*columns, strict=True) for target in row)])

        def noisy(line: str) -> list[str]:
            return [line] if links.is_teleported else []

        lines = [gate("RX", near), gate("R", far), gate("CX", near, far)]
        lines += noisy(gate(f"DEPOLARIZE2({links.noise})", near, far))
        if links.loss:
            lines.append(gate(f"HERALDED_ERASE({links.loss})", far))
            self._measured += count
            for k, (a, b) in enumerate(zip(pairs[::2], pairs[1::2], strict=True)):
                middle = ((a[0] + b[0]) / 2, (a[1] + b[1]) / 2)
                lines.append(self._detector(middle, later, number, [self._measured - count + k]))
        lines.append(gate("CX", controls, near, far, targets))
        lines += noisy(gate(f"DEPOLARIZE2({self._noise.two_qubit})", controls, near, far, targets))
        flips = f"({self._noise.measure})" if links.is_teleported else ""
        self._measured += 2 * count
        return [
            *lines,
            *(gate(f"M{flips}", near), gate(f"MX{flips}", far)),
            *(gate("CX", results[:count], targets), gate("CZ", results[count:], controls)),
        ]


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
    link_every: int = 1,
    p_link_loss: float = 0,
) -> stim.Circuit:
    """A memory experiment on square patches that are merged into one rotated surface code.

    Args:
        distance: The side of one module's patch.
        rounds: How often the checks within a module are measured.
        p_bulk: The strength of `noise`.
        p_seam: The two-qubit depolarizing noise of each `seam` gate.
        modules: Columns and rows of modules.
        basis: "X" or "Z". With one row of modules, Z fails along the seams.
        noise: "uniform" has `p_bulk` on every gate, reset, measurement and idle round, as Stim's own circuits
            do. "si1000" is the superconducting-inspired model, with `p_bulk` on two-qubit gates.
        seam: "direct" gates between modules have `p_seam` in place of `p_bulk`. "teleported" ones each use
            a Bell pair that has it, and two local gates and measurements.
        p_wait: Depolarizing noise on every data qubit before each round, while modules wait for their links.
        link_every: Checks across a seam are measured only in every such round, counted from the first.
        p_link_loss: The chance that a seam gate's Bell pair is lost, with a herald.

    Detector coordinates are (x, y, round). With slow links they are (x, y, period, round in the period).
    """
    if min(distance, rounds, *modules) < 1:
        raise ValueError(f"distance {distance}, rounds {rounds} and modules {modules} must all be 1 or more")
    if basis not in _STEPS:
        raise ValueError(f"the basis is {basis!r}; expected 'X' or 'Z'")
    if noise not in _NOISE_MODELS:
        raise ValueError(f"the noise is {noise!r}; expected 'uniform' or 'si1000'")
    if seam not in _SEAMS:
        raise ValueError(f"the seam is {seam!r}; expected 'direct' or 'teleported'")
    if link_every < 1:
        raise ValueError(f"link_every is {link_every}; expected 1 or more")
    if not 0 <= p_link_loss <= 1:
        raise ValueError(f"p_link_loss is {p_link_loss}; expected 0 to 1")
    layout = _Layout(distance, modules)
    checks = list(layout.checks)
    rates = _NOISE_MODELS[noise](p_bulk)
    every = link_every if modules[0] * modules[1] > 1 else 1
    writer = _Writer(layout, rates, _Links(p_seam, seam == "teleported", p_link_loss, every, p_wait), basis)
    data_flip = "Z_ERROR" if basis == "X" else "X_ERROR"

    lines = [f"QUBIT_COORDS({x}, {y}) {k}" for (x, y), k in layout.index.items()]
    lines += layout.gate(f"R{basis}", layout.data) + layout.gate(f"{data_flip}({rates.reset})", layout.data)
    lines += layout.gate("R", checks) + layout.gate(f"X_ERROR({rates.reset})", checks)
    lines += writer.round(0)
    # Each pass of the loop ends as the first round does, so the same records serve all.
    passes, left = divmod(rounds - 1, every)
    if passes:
        lines += [f"REPEAT {passes} {{", *(line for k in range(every) for line in writer.round(k + 1)), "}"]
    lines += [line for number in range(rounds - left, rounds) for line in writer.round(number)]
    return stim.Circuit("\n".join(lines + writer.readout(rounds)))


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
    parser.add_argument("--link_every", type=int, default=1, help="rounds from one use of a link to the next")
    parser.add_argument("--p_link_loss", type=float, default=0, help="of a link's pair, with a herald")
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
                link_every=args.link_every,
                p_link_loss=args.p_link_loss,
            )
        if args.device:
            print(_device(circuit))
        else:
            print(f"{error_model(circuit)}\n# Made by Stim {stim.__version__}" if args.dem else circuit)
    except (OSError, ValueError, IndexError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
