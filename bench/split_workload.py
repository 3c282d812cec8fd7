"""Prints one client machine's part of a workload, for a load that one machine can't generate.

    python bench/split_workload.py bench/workloads/night.toml --part 0 --of 4 > part.toml

The parts have about equal work and different seeds. With --copies N, together they hold N copies of it.
"""

import argparse
import json
import tomllib
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


def work(entry: Entry) -> float:
    """Proportional to the entry's defects a second, roughly."""
    columns, rows = entry.get("modules", [2, 1])
    area = columns * rows * entry["distance"] ** 2
    return float(entry.get("count", 1) * entry["rate"] * area * entry["p_bulk"])


def split(entries: list[Entry], parts: int) -> list[list[Entry]]:
    shares: list[list[Entry]] = [[] for _ in range(parts)]
    totals = [0.0] * parts
    for entry in sorted(entries, key=work, reverse=True):
        lightest = totals.index(min(totals))
        shares[lightest].append(entry)
        totals[lightest] += work(entry)
    return shares


def toml_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml_value(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path, help="its entries need one distance, p_bulk and rate each")
    parser.add_argument("--part", type=int, required=True, help="from 0")
    parser.add_argument("--of", type=int, required=True)
    parser.add_argument("--copies", type=int, default=1)
    arguments = parser.parse_args()
    if not 0 <= arguments.part < arguments.of:
        parser.error("--part must be from 0 to one less than --of")

    workload = tomllib.loads(arguments.workload.read_text(encoding="utf-8-sig"))
    entries = workload.pop("streams") * arguments.copies
    if "seed" in workload:
        workload["seed"] = workload["seed"] * arguments.of + arguments.part
    for key, value in workload.items():
        print(f"{key} = {toml_value(value)}")
    print("streams = [")
    for entry in split(entries, arguments.of)[arguments.part]:
        print(f"  {toml_value(entry)},")
    print("]")


if __name__ == "__main__":
    main()
