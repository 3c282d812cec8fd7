"""What entries cost, which decides their order and how many run at once, but never a verdict."""

import math
from pathlib import Path
from typing import NamedTuple, Self

SLOTS_PER_CORE = 4
#: Quicker entries aren't listed, and quicker Python tests share a process.
SLOW_S = 5.0
#: A guess at how much more CPU a C++ test takes under a sanitizer, until that has been recorded.
SANITIZERS_FACTOR = 8


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float

    @property
    def slots(self) -> int:
        """One that mostly waits gets half as much again as it uses, and at least half a core, for its bursts.

        One that can use many cores is given two, and takes whatever else is idle.
        """
        cores = self.cpu_seconds / self.seconds
        return math.ceil(SLOTS_PER_CORE * max(0.5, min(1.5 * cores, 1), min(round(cores), 2)))


class Costs(dict[str, Cost]):
    FILE = Path(__file__).with_name("costs.tsv")
    HEADER = "seconds\tcpu_seconds\tentry\n"

    @classmethod
    def committed(cls) -> Self:
        rows = (line.split("\t") for line in cls.FILE.read_text().splitlines()[1:])
        return cls({name: Cost(float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in rows})

    def expected(self, name: str) -> Cost:
        """Of the entries that aren't listed, Python's are likelier to be slow, so they go first."""
        suite, _, test = name.partition("/")
        if name in self:
            return self[name]
        if suite in ("address", "thread"):
            seconds, cpu_seconds = self.get(f"cpp/{test}", Cost(0.5, 0.5))
            return Cost(seconds + (SANITIZERS_FACTOR - 1) * cpu_seconds, SANITIZERS_FACTOR * cpu_seconds)
        return Cost(SLOW_S, SLOW_S / 2) if suite == "python" else Cost(1, 1)

    def write(self, file: Path) -> None:
        slow = sorted((name, cost) for name, cost in self.items() if cost.seconds >= SLOW_S)
        rows = (f"{cost.seconds:.0f}\t{cost.cpu_seconds:.0f}\t{name}\n" for name, cost in slow)
        file.write_text(self.HEADER + "".join(rows))
