"""Random memories, written in the many ways in which a circuit's rounds can differ from its model's."""

import random
from dataclasses import dataclass
from typing import TypeVar

import stim

T = TypeVar("T")

#: Of a rotated surface code of distance 3.
SURFACE = ["Z0*Z1*Z3*Z4", "Z4*Z5*Z7*Z8", "Z2*Z5", "Z3*Z6", "X1*X2*X4*X5", "X3*X4*X6*X7", "X0*X1", "X7*X8"]


@dataclass(frozen=True)
class Style:
    checks: tuple[str, ...]
    means: str  # How checks are measured.
    start: str
    herald: str  # Its place in a round.
    shifts_first: bool
    times_in_a_round: int
    rounds_in_a_pass: int
    is_slow: bool  # Its first check is measured only once in a pass.
    rounds_before: int  # The loop, like the next.
    rounds_after: int
    closing: str
    has_perfect_products: bool  # Perfect rounds measure those, whatever the `means`.
    readout: str
    has_coordinates: bool

    @staticmethod
    def drawn(seed: int) -> "Style":
        """Each field mostly has its usual value, which comes first, so that few oddities meet."""
        dice = random.Random(seed)

        def mostly(usual: T, *others: T) -> T:
            return usual if dice.random() < 0.7 else dice.choice(others)

        chain = [f"Z{i}*Z{i + 1}" for i in range(dice.randint(1, 5))]
        checks = tuple(dice.choice([chain, SURFACE]))
        return Style(
            checks,
            mostly("ancillas", "products", "products", "no resets", "other ancillas first"),
            mostly("reset", "perfect round", "early herald", "herald"),
            mostly("", "before the shift", "before the checks", "after the checks"),
            dice.random() < 0.5,
            mostly(1, 1, 2),
            mostly(1, 1, 2, 3),
            mostly(False, len(checks) > 1),
            mostly(1, 0, 2),
            mostly(0, 1, 2),
            mostly("", "perfect round", "noise and perfect round"),
            dice.random() < 0.5,
            mostly("next time", "same time", "no detectors"),
            mostly(True, False),
        )

    def counts(self, passes: int) -> set[int]:
        """Each number that somebody might call the rounds of `memory(self, passes)`."""
        noisy = self.rounds_before + passes * self.rounds_in_a_pass + self.rounds_after
        perfect = (self.start == "perfect round") + bool(self.closing)
        return set(range(noisy, noisy + perfect + 1))


class _Writer:
    def __init__(self, style: Style) -> None:
        self.style, self.lines, self.results = style, list[str](), 0
        self.data = sorted({int(term[1:]) for check in style.checks for term in check.split("*")})
        # The results whose sum each check had last. Those of X are random at first.
        self.last = {check: set[int]() for check in style.checks if check[0] == "Z"}
        self.ancillas: dict[int, set[int]] = {}

    def take(self) -> str:
        text, self.lines = "\n".join(self.lines) + "\n", []
        return text

    def measure(self, line: str) -> set[int]:
        self.lines.append(line)
        self.results += 1
        return {self.results - 1}

    def recs(self, results: set[int]) -> str:
        return " ".join(f"rec[{each - self.results}]" for each in sorted(results))

    def detector(self, place: int, time: float, results: set[int]) -> None:
        coordinates = f"({place}, {time})" if self.style.has_coordinates else ""
        self.lines.append(f"DETECTOR{coordinates} {self.recs(results)}")

    def herald(self, time: int = 0) -> None:
        self.detector(99, time, self.measure("HERALDED_ERASE(0.01) 0"))

    def check(self, place: int, chance: float, is_first: bool) -> set[int]:
        check, means = self.style.checks[place], self.style.means
        if means == "products" or (chance == 0 and self.style.has_perfect_products):
            return self.measure(f"MPP({chance}) {check}")
        ancilla = 20 + place + 20 * (is_first and means == "other ancillas first")
        self.lines += [f"{term[0]}CX {term[1:]} {ancilla}" for term in check.split("*")]
        if means != "no resets":
            self.lines.append(f"X_ERROR({chance}) {ancilla}")
            return self.measure(f"MR {ancilla}")
        earlier, self.ancillas[ancilla] = (
            self.ancillas.get(ancilla, set()),
            self.measure(f"M({chance}) {ancilla}"),
        )
        return earlier ^ self.ancillas[ancilla]

    def round(self, *, chance: float = 0.01, is_first: bool = False, skips: bool = False) -> None:
        style = self.style
        if chance or style.closing == "noise and perfect round":
            self.lines.append(f"DEPOLARIZE1(0.01) {' '.join(map(str, self.data))}")
        if style.herald == "before the shift":
            self.herald()
        self.lines += ["SHIFT_COORDS(0, 1)"] * style.shifts_first
        if style.herald == "before the checks":
            self.herald()
        for place, check in list(enumerate(style.checks))[skips:]:
            value = self.check(place, chance, is_first)
            if check in self.last:
                time = place * style.times_in_a_round // len(style.checks) / style.times_in_a_round
                self.detector(place, time, self.last[check] ^ value)
            self.last[check] = value
        if style.herald == "after the checks":
            self.herald()
        self.lines += ["SHIFT_COORDS(0, 1)"] * (not style.shifts_first)

    def start(self) -> None:
        style = self.style
        if style.start.endswith("herald"):
            self.herald(style.shifts_first - (style.start == "early herald"))
        if style.start == "perfect round":
            self.last = {check: self.check(place, 0, False) for place, check in enumerate(style.checks)}

    def end(self) -> None:
        style = self.style
        if style.closing:
            self.round(chance=0)
        final = {qubit: self.measure(f"M(0.01) {qubit}") for qubit in self.data}
        for place, check in enumerate(style.checks):
            if check[0] == "Z" and style.readout != "no detectors":
                value = set[int]().union(*(final[int(term[1:])] for term in check.split("*")))
                self.detector(
                    place, style.shifts_first - (style.readout == "same time"), self.last[check] ^ value
                )
        logical = [0, 1, 2] if style.checks == tuple(SURFACE) else [0]
        self.lines.append(
            f"OBSERVABLE_INCLUDE(0) {self.recs(set[int]().union(*map(final.__getitem__, logical)))}"
        )


def memory(style: Style, passes: int) -> stim.Circuit:
    """The first passes stand before the loop if their text differs from the later ones'."""
    writer = _Writer(style)
    writer.start()
    for k in range(style.rounds_before):
        writer.round(is_first=k == 0)
    head, bodies = writer.take(), []
    for _ in range(passes):
        for k in range(1, style.rounds_in_a_pass + 1):
            writer.round(skips=style.is_slow and k != style.rounds_in_a_pass)
        bodies.append(writer.take())
    for _ in range(style.rounds_after):
        writer.round()
    writer.end()
    first = bodies.index(bodies[-1])
    loop = f"REPEAT {passes - first} {{\n{bodies[-1]}}}\n"
    return stim.Circuit(head + "".join(bodies[:first]) + loop + writer.take())
