"""Either end of a stream that replays a measurement file. Each resumes by itself if it is killed.

    recorded_run.py produce|consume CLUSTER_FILE STREAM FOLDER SHOTS

FOLDER holds circuit.stim and measurements.b8. The number of each shot reached is printed. A producer that
has sent SHOTS shots, with more in the file, waits to be killed.
"""

import json
import signal
import sys
import time
from pathlib import Path

import numpy as np
import stim

import seamgrid

SHOTS_PER_APPEND = 10


def produce(
    cluster: seamgrid.Cluster, stream: str, circuit: stim.Circuit, measurements: np.ndarray, limit: int
) -> None:
    producer = cluster.open_producer(stream, circuit)
    while (shot := producer.position.shot) < len(measurements):
        print(shot, flush=True)
        if shot >= limit:
            signal.pause()
        producer.append_measurements(measurements[shot : shot + SHOTS_PER_APPEND])
        if shot % 200 == 0:
            producer.flush()
        time.sleep(0.01)  # The device's clock.
    producer.close()


def consume(cluster: seamgrid.Cluster, stream: str, circuit: stim.Circuit, measurements: np.ndarray) -> None:
    _, flips = circuit.compile_m2d_converter().convert(measurements=measurements, separate_observables=True)
    consumer = cluster.open_consumer(stream)
    tally = json.loads(consumer.saved.state or '{"shots": 0, "errors": 0, "sum_of_wrong_shots": 0}')
    for correction in consumer:
        print(correction.shot, flush=True)
        if correction.completes_shot:
            is_wrong = not np.array_equal(correction.observables, flips[correction.shot])
            tally["shots"] += 1
            tally["errors"] += is_wrong
            tally["sum_of_wrong_shots"] += is_wrong * correction.shot
        consumer.confirm(correction, json.dumps(tally).encode())
        if correction.shot % 500 == 0:
            consumer.flush()
    consumer.flush()


def main() -> None:
    role, cluster_file, stream, folder, limit = sys.argv[1:]
    circuit = stim.Circuit.from_file(Path(folder) / "circuit.stim")
    measurements = stim.read_shot_data_file(
        path=Path(folder) / "measurements.b8", format="b8", num_measurements=circuit.num_measurements
    )
    if role == "produce":
        produce(seamgrid.Cluster(cluster_file), stream, circuit, measurements, int(limit))
    else:
        consume(seamgrid.Cluster(cluster_file), stream, circuit, measurements)


if __name__ == "__main__":
    main()
