"""Times the Python client's calls: python bench/python_client.py CLUSTER_FILE"""

import sys
import time
from collections.abc import Callable

import pymatching
import stim

import seamgrid

SHOTS = 20_000


def report(name: str, count: int, work: Callable[[], object]) -> None:
    wall, own, whole = time.perf_counter(), time.thread_time(), time.process_time()
    work()
    spent = (time.perf_counter() - wall, time.thread_time() - own, time.process_time() - whole)
    print("{:28} {:8.2f} wall {:8.2f} caller {:8.2f} process".format(name, *(1e6 * s / count for s in spent)))


def time_streams(cluster: seamgrid.Cluster, circuit: stim.Circuit) -> None:
    model = seamgrid.Model.from_stim_circuit(circuit)
    events = circuit.compile_detector_sampler(seed=1).sample(SHOTS)
    starts = [model.first_detector(round) for round in range(model.rounds + 1)]
    rounds = [shot[a:b] for shot in events[: SHOTS // 4] for a, b in zip(starts, starts[1:], strict=False)]
    packed = circuit.compile_detector_sampler(seed=2).sample(25 * SHOTS, bit_packed=True)

    def append_all(name: str, pieces: list[object], shots: int, append: Callable[..., None]) -> None:
        cluster.delete_stream(name)
        producer = cluster.open_producer(name, model, rule="plain")
        report(name, shots, lambda: ([append(producer, piece) for piece in pieces], producer.close()))

    append_all("append, a round", rounds, len(rounds), seamgrid.Producer.append)
    append_all("append, a shot", list(events), SHOTS, seamgrid.Producer.append)
    append_all("append_shots", [packed], len(packed), lambda to, rows: to.append_shots(rows, bit_packed=True))
    consumer = cluster.open_consumer("append, a shot")
    report("read and confirm", SHOTS, lambda: [consumer.confirm(each) for each in consumer])
    if hasattr(consumer, "read_shots"):
        consumer = cluster.open_consumer("append_shots")
        report("read_shots", len(packed), lambda: list(iter(consumer.read_shots, None)))
    producer, consumer = cluster.open_producer("round trip", model), cluster.open_consumer("round trip")
    report(
        "append, then read", 500, lambda: [(producer.append(shot), consumer.read()) for shot in events[:500]]
    )
    for name in ("append, a round", "append, a shot", "append_shots", "round trip"):
        cluster.delete_stream(name)


def time_decoders(circuit: stim.Circuit) -> None:
    shots = list(circuit.compile_detector_sampler(seed=1).sample(SHOTS))
    dem = circuit.detector_error_model(decompose_errors=True)
    for name, decode in (
        ("decode", seamgrid.Decoder.from_detector_error_model(dem).decode),
        ("PyMatching's decode", pymatching.Matching.from_detector_error_model(dem).decode),
    ):
        report(name, SHOTS, lambda decode=decode: [decode(shot) for shot in shots])


if __name__ == "__main__":
    print("µs for each round or shot, at d=5 with 5 rounds and p=0.001")
    noise = (
        "after_clifford_depolarization",
        "before_measure_flip_probability",
        "after_reset_flip_probability",
    )
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=5, rounds=5, **dict.fromkeys(noise, 0.001)
    )
    time_streams(seamgrid.Cluster(sys.argv[1]), memory)
    time_decoders(memory)
