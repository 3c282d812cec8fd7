"""A circuit's exact noise, as the text that the generator compiles (src/noise/compile.h).

The text has the syntax of a detector error model without `^`, and keeps the circuit's loops. A line
`error[else](p)` is one more case of the line before it. At most one case of such a group happens, each with
its own p. Groups are independent of each other.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

import stim

from seamgrid._probes import Cases, ProbedCircuit, has_exclusive_noise

_MAX_PEELED_PASSES = 100
_MARKER = ""


def exact_noise(circuit: stim.Circuit) -> str | None:
    """None if the circuit's own error model is exact. Raises ValueError, naming what can't be drawn."""
    if not has_exclusive_noise(circuit):
        return None
    return "\n".join(_Translator(ProbedCircuit(circuit)).block(_Place()).lines)


@dataclass
class _Place:
    """A line of Stim's model, and the detectors shifted so far: `marked` in its text and `real` in ours."""

    line: int = 0
    marked: int = 0
    real: int = 0


@dataclass
class _Translation:
    end: _Place
    lines: list[str] = field(default_factory=list)
    named: set[int] = field(default_factory=set)  #: Marked detectors, unshifted.


class _Names(dict[str, str]):
    """Our name for each of Stim's targets, while neither text shifts."""

    def __init__(self, to_real: Callable[[int], int], place: _Place) -> None:
        self._to_real = to_real
        self._place = replace(place)

    def __missing__(self, target: str) -> str:
        name = target
        if target[0] == "D":
            marked = self._place.marked + int(target[1:])
            real = self._to_real(marked)
            name = _MARKER if self._to_real(marked + 1) == real else f"D{real - self._place.real}"
        self[target] = name
        return name

    def detectors(self) -> set[int]:
        return {self._place.marked + int(target[1:]) for target in self if target[0] == "D"}


class _Translator:
    """Turns the probed circuit's error model into groups of cases, over the real detectors."""

    def __init__(self, probed: ProbedCircuit) -> None:
        # Stim's text is read many times faster than its objects are.
        self._lines = [*filter(None, str(probed.circuit.detector_error_model()).split("\n")), "}"]
        self._to_real = probed.detectors.to_real
        self._channels = probed.channels
        self._templates: dict[tuple[Cases, tuple[int, ...]], str] = {}

    def block(self, start: _Place) -> _Translation:
        """Reads through the end of the block that `start` is in."""
        out = _Translation(replace(start))
        while True:
            instruction, *targets = self._errors(out)
            if instruction == "}":
                return out
            if instruction == "repeat":
                self._loop(int(targets[0]), out)
            else:
                out.end.marked += int(targets[-1])

    def _errors(self, out: _Translation) -> list[str]:
        """Reads through the next shift, loop or end of a block, and returns its words."""
        names = _Names(self._to_real, out.end)
        uses: dict[tuple[str, str], dict[int, list[str]]] = {}
        while True:
            words = self._lines[out.end.line].split()
            out.end.line += 1
            head, targets = words[0], words[1:]
            if head.startswith("error["):
                use, _, probe = head[len("error[") : head.index("]")].rpartition(".")
                flips = [names[target] for target in targets]
                uses.setdefault((use, targets[flips.index(_MARKER)]), {})[int(probe)] = flips
            elif head.startswith("error"):
                out.lines.append(" ".join([head, *(names[target] for target in targets)]))
            elif head.startswith(("shift_detectors", "repeat", "}")):
                break
        for (use, _), probes in uses.items():
            if group := self._group(self._channels[int(use.partition(".")[0])], probes):
                out.lines.append(group)
        out.named |= names.detectors()
        return words

    def _loop(self, passes: int, out: _Translation) -> None:
        start, to_real = out.end, self._to_real
        body = self.block(start)
        shift = body.end.marked - start.marked
        inner_steps = body.end.real - start.real
        # Stim's shifts may lag behind the detectors that a loop names, so our step is taken from those.
        step = to_real(min(body.named) + shift) - to_real(min(body.named)) if body.named else inner_steps

        def repeats(times: int) -> bool:
            ends = (index for detector in body.named for index in (detector, detector + 1))
            return all(to_real(index + times * shift) == to_real(index) + times * step for index in ends)

        # The last passes may name detectors after the loop, with other markers among them: peel those off.
        kept = passes
        while not repeats(kept - 1):
            kept -= 1
            if passes - kept > _MAX_PEELED_PASSES:
                raise ValueError(
                    f"errors in a REPEAT block reach more than {_MAX_PEELED_PASSES} passes past its end, "
                    "so the circuit's exclusive noise can't be drawn exactly"
                )
        out.lines += [f"repeat {kept} {{", *body.lines, f"shift_detectors {step - inner_steps}", "}"]
        out.named |= body.named | {detector + (kept - 1) * shift for detector in body.named}
        out.end = _Place(body.end.line, start.marked + kept * shift, start.real + kept * step)
        for _ in range(passes - kept):
            peeled = self.block(replace(out.end, line=start.line))
            out.lines += peeled.lines
            out.named |= peeled.named
            out.end = peeled.end

    def _group(self, cases: Cases, probes: dict[int, list[str]]) -> str:
        """Uses of a channel are mostly alike but for their targets' names, so they share templates."""
        bits = {_MARKER: 0}
        shape = [0] * len(probes)
        for probe, flips in probes.items():
            for name in flips:
                shape[probe] ^= bits.setdefault(name, 1 << len(bits))
        key = (cases, tuple(shape))
        if key not in self._templates:
            self._templates[key] = _template(*key)
        return self._templates[key].format(*bits)


def _template(cases: Cases, shape: tuple[int, ...]) -> str:
    """A group's lines, with numbered blanks for its targets. `shape` has the blanks that each probe flips."""
    chances: dict[int, float] = {}
    for chance, probes in cases:
        flips = 0
        for probe, blanks in enumerate(shape):
            flips ^= blanks if probes >> probe & 1 else 0
        if flips and chance:
            chances[flips] = chances.get(flips, 0) + chance
    lines: list[str] = []
    for flips, chance in chances.items():
        targets = " ".join(f"{{{blank}}}" for blank in range(flips.bit_length()) if flips >> blank & 1)
        lines.append(f"error{'[else]' if lines else ''}({min(chance, 1.0)!r}) {targets}")
    return "\n".join(lines)
