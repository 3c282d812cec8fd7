"""Rewrites a circuit so that Stim's error model of it shows what each case of an exclusive channel flips.

Each channel becomes *probes*: tagged, independent errors, of which every case is a sum. There is an X and a Z
for each qubit, a flip of a spare qubit for a herald, and one for each link of an ELSE chain.

A tag is the same in every pass of a loop. So each probe also flips one more spare qubit, which is measured
into a *marker* detector before each loop and at the end of each block. A tag and a marker together name one
use of a channel.
"""

import bisect
import re
from collections.abc import Sequence
from dataclasses import dataclass

import stim

#: Each case's probability, and a bit for each probe that it is made of.
Cases = tuple[tuple[float, int], ...]

_ELSE = "ELSE_CORRELATED_ERROR"
_EXCLUSIVE = {"PAULI_CHANNEL_1", "PAULI_CHANNEL_2", "HERALDED_ERASE", "HERALDED_PAULI_CHANNEL_1"}
# Stim's error model is exact for these.
_INDEPENDENT = {
    *("X_ERROR", "Y_ERROR", "Z_ERROR", "E", "DEPOLARIZE1", "DEPOLARIZE2", "I_ERROR", "II_ERROR"),
    *("M", "MX", "MY", "MR", "MRX", "MRY", "MXX", "MYY", "MZZ", "MPP", "MPAD"),
}
_PAULI_PROBES = (0b00, 0b01, 0b11, 0b10)  # I, X, Y and Z.
_HERALD_PROBE = 0b100
_LOOKBACK = re.compile(r"rec\[-(\d+)\]")
_MAX_PEELED_PASSES = 10_000


def has_exclusive_noise(block: stim.Circuit) -> bool:
    """Whether Stim's error model only approximates the circuit. Raises ValueError for unknown noise."""
    found = False
    for step in block:
        if step.name == "REPEAT":
            found |= has_exclusive_noise(step.body_copy())
        elif step.name in _EXCLUSIVE or step.name == _ELSE:
            found = True
        elif stim.gate_data(step.name).is_noisy_gate and step.name not in _INDEPENDENT:
            raise ValueError(f"the noise of {step.name} can't be drawn exactly")
    return found


class Numbering:
    """Where the markers lie among a block's measurements, or among its detectors."""

    def __init__(self) -> None:
        self.real = 0  #: The total without markers.
        self.marked = 0  #: The total with them.
        # Stretches, each of which is a loop or else has no marker before its end.
        self._real_starts = [0]
        self._marked_starts = [0]
        self._bodies: list[Numbering | None] = [None]

    def add(self, count: int) -> None:
        self.real += count
        self.marked += count

    def add_marker(self) -> None:
        self.marked += 1
        self._start_stretch(None)

    def add_loop(self, body: "Numbering", passes: int) -> None:
        self._start_stretch(body)
        self.real += passes * body.real
        self.marked += passes * body.marked
        self._start_stretch(None)

    def to_marked(self, index: int) -> int:
        stretch = bisect.bisect_right(self._real_starts, index) - 1
        offset = index - self._real_starts[stretch]
        if body := self._bodies[stretch]:
            offset = offset // body.real * body.marked + body.to_marked(offset % body.real)
        return self._marked_starts[stretch] + offset

    def to_real(self, index: int) -> int:
        """How many real ones come before this one."""
        stretch = bisect.bisect_right(self._marked_starts, index) - 1
        offset = index - self._marked_starts[stretch]
        if body := self._bodies[stretch]:
            offset = offset // body.marked * body.real + body.to_real(offset % body.marked)
        return self._real_starts[stretch] + offset

    def _start_stretch(self, body: "Numbering | None") -> None:
        self._real_starts.append(self.real)
        self._marked_starts.append(self.marked)
        self._bodies.append(body)


@dataclass(frozen=True)
class _Step:
    """Circuit text or a loop's body, after so many of its block's measurements."""

    content: "str | _Block"
    real: int
    marked: int
    passes: int = 1


class _Block:
    """A block with probes in place of its exclusive channels. If it has any, it ends with a marker."""

    def __init__(self, block: stim.Circuit, marker_qubit: int, channels: list[Cases]) -> None:
        self.records = Numbering()
        self.detectors = Numbering()
        self._marker_qubit = marker_qubit  # Heralds take the qubits after it.
        self._channels = channels
        self._steps: list[_Step] = []
        self._has_probes = False
        self._lookback = 0  # How many measurements before the block's start it refers to.
        chain: list[stim.CircuitInstruction] = []
        for step in block:
            if step.name != _ELSE:
                self._add_chain(chain)
                chain = []
            elif not chain:
                raise ValueError(f"{_ELSE} must come straight after E or another {_ELSE}")
            if step.name in ("E", _ELSE):
                chain.append(step)
            elif step.name == "REPEAT":
                self._add_loop(_Block(step.body_copy(), marker_qubit, channels), step.repeat_count)
            elif step.name in _EXCLUSIVE:
                self._add_channel(step)
            else:
                self._add_unchanged(step)
        self._add_chain(chain)
        if self._has_probes:
            self._add_marker()

    def text(self, all_records: Numbering, real: int = 0, marked: int = 0) -> str:
        """The pass that starts after so many measurements, with lookbacks that step over the markers."""
        lines = []
        for step in self._steps:
            start = (all_records, real + step.real, marked + step.marked)
            if isinstance(step.content, _Block):
                lines.append(step.content._loop_text(step.passes, *start))
            elif step.content == self._marker_text():  # It looks back at a marker, not over one.
                lines.append(step.content)
            else:
                lines.append(_with_marked_lookbacks(step.content, *start))
        return "\n".join(lines)

    def _loop_text(self, passes: int, all_records: Numbering, real: int, marked: int) -> str:
        """Passes that look back past the loop's start may step over other markers, so they are peeled off."""
        size = self.records
        if not self._lookback or not size.marked:
            early = 0
        else:
            early = -(-self._lookback // size.real) if size.real else passes
        if min(early, passes) > _MAX_PEELED_PASSES:
            raise ValueError(
                f"a REPEAT block looks back past its start in more than {_MAX_PEELED_PASSES} passes, "
                "so the circuit's exclusive noise can't be drawn exactly"
            )
        texts = [
            self.text(all_records, real + k * size.real, marked + k * size.marked)
            for k in range(min(early + 1, passes))
        ]
        while len(texts) > 1 and texts[-2] == texts[-1]:
            texts.pop()
        return "\n".join([*texts[:-1], f"REPEAT {passes - len(texts) + 1} {{", texts[-1], "}"])

    def _add(self, content: "str | _Block", passes: int = 1) -> None:
        self._steps.append(_Step(content, self.records.real, self.records.marked, passes))

    def _marker_text(self) -> str:
        return f"MR {self._marker_qubit}\nDETECTOR rec[-1]"

    def _add_marker(self) -> None:
        self._add(self._marker_text())
        self.records.add_marker()
        self.detectors.add_marker()

    def _add_probes(self, cases: Cases, probes_by_use: Sequence[Sequence[str]]) -> None:
        channel = len(self._channels)
        self._channels.append(cases)
        lines = (
            f"E[{channel}.{use}.{probe}](0.25) {paulis} X{self._marker_qubit}"
            for use, probes in enumerate(probes_by_use)
            for probe, paulis in enumerate(probes)
        )
        self._add("\n".join(lines))
        self._has_probes = True

    def _add_chain(self, chain: Sequence[stim.CircuitInstruction]) -> None:
        if len(chain) == 1:
            self._add_unchanged(chain[0])
        elif chain:
            cases = []
            none_yet = 1.0
            for link, step in enumerate(chain):
                (chance,) = step.gate_args_copy()
                cases.append((none_yet * chance, 1 << link))
                none_yet *= 1 - chance
            self._add_probes(tuple(cases), [[_targets_text(step) for step in chain]])

    def _add_channel(self, step: stim.CircuitInstruction) -> None:
        probes = [[f"{axis}{q.value}" for q in group for axis in "XZ"] for group in step.target_groups()]
        heralds = [str(self._marker_qubit + 1 + k) for k in range(step.num_measurements)]
        for of_use, herald in zip(probes, heralds, strict=False):
            of_use.append(f"X{herald}")
        self._add(" ".join(["R", *heralds]))
        self._add_probes(_cases_of(step.name, step.gate_args_copy()), probes)
        self._add(" ".join(["M", *heralds]))
        self.records.add(len(heralds))

    def _add_unchanged(self, step: stim.CircuitInstruction) -> None:
        # Stim's own text would round the arguments to six digits.
        arguments = ", ".join(map(repr, step.gate_args_copy()))
        text = f"{step.name}({arguments}){_targets_text(step)}" if arguments else str(step)
        self._look_back(max(map(int, _LOOKBACK.findall(text)), default=0))
        self._add(text)
        self.records.add(step.num_measurements)
        self.detectors.add(step.name == "DETECTOR")

    def _add_loop(self, body: "_Block", passes: int) -> None:
        # Stim can't fold a loop that a later marker reaches back through. Hence this marker, and the reset.
        self._has_probes |= body._has_probes
        if self._has_probes:
            self._add_marker()
        self._look_back(body._lookback)
        self._add(body, passes)
        self._add(f"R {self._marker_qubit}")
        self.records.add_loop(body.records, passes)
        self.detectors.add_loop(body.detectors, passes)

    def _look_back(self, measurements: int) -> None:
        self._lookback = max(self._lookback, measurements - self.records.real)


def _targets_text(step: stim.CircuitInstruction) -> str:
    """Of an instruction with arguments."""
    return str(step).partition(")")[2]


def _with_marked_lookbacks(text: str, all_records: Numbering, real: int, marked: int) -> str:
    return _LOOKBACK.sub(lambda back: f"rec[{all_records.to_marked(real - int(back[1])) - marked}]", text)


def _cases_of(name: str, chances: list[float]) -> Cases:
    if name == "PAULI_CHANNEL_1":
        probes = list(_PAULI_PROBES[1:])
    elif name == "PAULI_CHANNEL_2":
        probes = [first | second << 2 for first in _PAULI_PROBES for second in _PAULI_PROBES][1:]
    else:
        probes = [pauli | _HERALD_PROBE for pauli in _PAULI_PROBES]
    return tuple(zip([chances[0] / 4] * 4 if name == "HERALDED_ERASE" else chances, probes, strict=True))


class ProbedCircuit:
    """A probe has the tag "channel.use.probe". `channels` has the cases of each channel."""

    def __init__(self, circuit: stim.Circuit) -> None:
        self.channels: list[Cases] = []
        whole = _Block(circuit.without_tags(), circuit.num_qubits, self.channels)
        self.detectors = whole.detectors
        self.circuit = stim.Circuit(whole.text(whole.records))
