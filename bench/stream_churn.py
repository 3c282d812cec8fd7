"""Opens and deletes streams at a steady rate on a running cluster, and says what that costs its nodes.

Run it on an idle cluster, since it counts all their CPU time, or beside a sweep to see what it does to that.
"""

import argparse
import json
import secrets
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from seamgrid import Cluster, Model
from seamgrid.circuits import modular_memory
from stopped_units import seamgrid


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--rate", type=float, default=200, help="streams a second, each opened and deleted")
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.cluster)
    model = Model.from_stim_circuit(modular_memory(distance=3, rounds=3, p_bulk=0.003, p_seam=0.1))

    def pass_through() -> float:
        """Returns the seconds that opening took."""
        name = f"churn-{secrets.token_hex(8)}"
        start = time.perf_counter()
        ends = cluster.open_producer(name, model), cluster.open_consumer(name)
        seconds = time.perf_counter() - start
        del ends
        cluster.delete_stream(name)
        return seconds

    def cpu_seconds() -> float:
        status = json.loads(seamgrid("status", "--cluster", arguments.cluster, "--json"))
        return float(sum(node["cpu_seconds"] for node in status["nodes"]))

    pass_through()
    before, start = cpu_seconds(), time.perf_counter()
    with ThreadPoolExecutor(512) as threads:
        calls = []
        for number in range(int(arguments.rate * arguments.seconds)):
            time.sleep(max(start + number / arguments.rate - time.perf_counter(), 0))
            calls.append(threads.submit(pass_through))
    seconds = time.perf_counter() - start
    openings = [call.result() for call in calls]
    print(
        f"{len(calls) / seconds:.0f} streams a second took {(cpu_seconds() - before) / seconds:.2f} cores; "
        f"opening took {statistics.median(openings) * 1e3:.0f} ms, at most {max(openings) * 1e3:.0f}"
    )


if __name__ == "__main__":
    main()
