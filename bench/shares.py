"""Prints the cores that two users get on three local nodes, when both ask for more than there is."""

import argparse
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from node_faults import Trial

#: Each user's count, distance and rate.
PAIRS = [
    ((1, 51, 1e6), (40, 15, 1e6)),
    ((3, 21, 1e7), (30, 41, 1e5)),
    ((200, 15, 1e5), (6, 35, 1e6)),
]


def workload(user: str, count: int, distance: int, rate: float) -> str:
    return (
        f'name = "{user}"\n[[streams]]\nuser = "{user}"\ncount = {count}\ndistance = {distance}\n'
        f"modules = [2, 1]\np_bulk = 0.003\np_seam = 0.1\nrounds_per_shot = {3 * distance}\nrate = {rate}\n"
    )


def measure(trial: Trial, demands: dict[str, tuple[int, int, float]]) -> dict[str, float]:
    def cores() -> dict[str, float]:
        return {user["name"]: user["cores"] for user in trial.status()["users"]}

    with ExitStack() as stack:
        trial.up()
        stack.callback(trial.down)
        sweeps = []
        for user, demand in demands.items():
            file = trial.directory / f"{user}.toml"
            file.write_text(workload(user, *demand))
            sweeps.append(stack.enter_context(trial.sweep(file, user, 3600, 1)))
            stack.callback(sweeps[-1].terminate)
        while not all(cores().get(user) for user in demands):
            if any(sweep.poll() is not None for sweep in sweeps):
                raise SystemExit("a sweep failed")
            time.sleep(0.2)
        time.sleep(6)  # The figure is a mean over the last few seconds.
        samples = []
        for _ in range(trial.seconds):
            time.sleep(1)
            samples.append(cores())
    return {user: statistics.mean(sample[user] for sample in samples) for user in demands}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--units", type=int, default=0, help="for each node; 0 shares the cores")
    arguments = parser.parse_args()
    for first, second in PAIRS:
        with tempfile.TemporaryDirectory() as scratch:
            got = measure(Trial(Path(scratch), arguments.seconds, arguments.units), {"a": first, "b": second})
        print(f"{first} gets {got['a']:.1f} cores, and {second} gets {got['b']:.1f}", flush=True)


if __name__ == "__main__":
    main()
