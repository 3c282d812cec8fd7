"""Times devices at d=15 and 0.1%, flat out: C++ a round at a time, and Python 15 at a time.

    cmake --build build --target device_speed && python bench/device.py [CLUSTER_FILE]

It prints the wall time of a round, and in process the time from a shot's last measurements to its answer.
"""

import argparse
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import stim

import seamgrid
from seamgrid.circuits import error_model, modular_memory

PROGRAM = Path(__file__).resolve().parent.parent / "build/device_speed"


def in_cpp(
    threads: int, circuit: stim.Circuit, record: np.ndarray, piece: int, seconds: float, cluster: str | None
) -> list[float]:
    with tempfile.TemporaryDirectory() as folder:
        files = [f"{folder}/{name}" for name in ("circuit", "dem", "record")]
        circuit.to_file(files[0])
        error_model(circuit).to_file(files[1])
        record.tofile(files[2])
        words = [PROGRAM, *files, str(piece), str(seconds), str(threads), *filter(None, [cluster])]
        return list(map(float, subprocess.check_output(words).split()))


def in_python(
    circuit: stim.Circuit, record: np.ndarray, piece: int, seconds: float, cluster: str | None
) -> list[float]:
    if cluster:
        seamgrid.Cluster(cluster).delete_stream("device-speed")
    device = (
        seamgrid.Cluster(cluster).open_device("device-speed", circuit)
        if cluster
        else seamgrid.Device(circuit)
    )
    shots = [np.split(shot, range(piece, len(shot) - piece, piece)) for shot in record]
    answers, waits, start = [], [], time.perf_counter()
    while time.perf_counter() < start + seconds:
        for bits in shots[len(waits) % len(shots)]:
            before = time.perf_counter()
            device.append_measurements(bits)
            answers += [update.observables[0] for update in iter(device.poll, None) if update.completes_shot]
        waits.append(1e6 * (time.perf_counter() - before))
    device.close()
    answers += [update.observables[0] for update in device if update.completes_shot]
    each = 1e6 * (time.perf_counter() - start) / len(waits) / device.model.rounds
    events, flips = circuit.compile_m2d_converter().convert(measurements=record, separate_observables=True)
    assert np.array_equal(
        answers, np.resize(flips ^ seamgrid.Decoder(device.model).decode_batch(events), len(waits))
    )
    return [each, *np.percentile(waits, [50, 99])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", nargs="?")
    parser.add_argument("--seconds", type=float, default=2)
    options = parser.parse_args()
    print("modules  rounds  caller            µs a round  answer: median, p99")
    for modules in (1, 2):
        for rounds in (45, 10_000):
            circuit = modular_memory(distance=15, rounds=rounds, p_bulk=0.001, modules=(modules, 1))
            record = circuit.compile_sampler().sample(50_000 // rounds)
            checks = modules * 15**2 - 1
            for name, run, piece in (
                ("C++", partial(in_cpp, 1), checks),
                ("C++, two threads", partial(in_cpp, 2), checks),
                ("Python", in_python, 15 * checks),
            ):
                each, median, p99 = run(circuit, record, piece, options.seconds, options.cluster)
                waits = "" if options.cluster or "threads" in name else f"{median:15.0f} {p99:4.0f}"
                print(f"{modules:7} {rounds:7}  {name:16} {each:11.2f} {waits}", flush=True)


if __name__ == "__main__":
    main()
