"""Times opening both ends of streams on a running cluster: with a new model, a known one, and many at once.

To see whether that disturbs other streams, run a sweep on the cluster meanwhile and read its timeline.
"""

import argparse
import random
import secrets
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from seamgrid import Cluster, Consumer, Model, Producer
from seamgrid.circuits import modular_memory


class Streams:
    """Keeps all that it opens, so that the nodes keep their models."""

    def __init__(self, cluster_file: Path) -> None:
        self.cluster = Cluster(cluster_file)
        self.ends: dict[str, tuple[Producer, Consumer]] = {}

    def open(self, model: Model) -> float:
        """Returns the seconds that it took."""
        name = f"open-{secrets.token_hex(8)}"
        start = time.perf_counter()
        self.ends[name] = self.cluster.open_producer(name, model), self.cluster.open_consumer(name)
        return time.perf_counter() - start

    def delete_all(self) -> None:
        with ThreadPoolExecutor(32) as threads:
            list(threads.map(self.cluster.delete_stream, self.ends))


def unseen_model(distance: int) -> Model:
    start = time.perf_counter()
    circuit = modular_memory(distance=distance, rounds=9, p_bulk=random.uniform(0.001, 0.005), p_seam=0.1)
    model = Model.from_stim_circuit(circuit)
    print(f"Building a model, before any open, took {time.perf_counter() - start:.1f} s.", flush=True)
    return model


def show(what: str, seconds: list[float]) -> None:
    median, longest = statistics.median(seconds) * 1e3, max(seconds) * 1e3
    now = time.strftime("%X")
    print(f"{now} {what}: {len(seconds)} opens, median {median:.0f} ms, longest {longest:.0f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--distance", type=int, default=51)
    parser.add_argument("--new_models", type=int, default=3)
    parser.add_argument("--at_once", type=int, default=1000)
    parser.add_argument("--pause_s", type=float, default=3, help="between the parts, to tell them apart")
    arguments = parser.parse_args()

    models = [unseen_model(arguments.distance) for _ in range(arguments.new_models)]
    streams = Streams(arguments.cluster)
    try:
        show("new model", [streams.open(model) for model in models])
        time.sleep(arguments.pause_s)
        show("known model", [streams.open(models[0]) for _ in range(100)])
        time.sleep(arguments.pause_s)
        start = time.perf_counter()
        with ThreadPoolExecutor(arguments.at_once) as threads:
            seconds = list(threads.map(streams.open, [models[0]] * arguments.at_once))
        show(f"at once, in {time.perf_counter() - start:.2f} s", seconds)
        time.sleep(arguments.pause_s)
    finally:
        streams.delete_all()


if __name__ == "__main__":
    main()
