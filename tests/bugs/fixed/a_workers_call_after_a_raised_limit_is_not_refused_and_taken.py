"""Once its limit is raised, a refused worker's next call doesn't both take its rounds and say that they can't fit. CONTROL=1 flushes first."""

import multiprocessing
from contextlib import suppress

import numpy as np
import seamgrid
import stim
from release_lab import *

lab = Lab(1)
lab.start(0)
assert lab.serve()
circuit = stim.Circuit.generated(
    "repetition_code:memory",
    distance=801,
    rounds=100,
    before_round_data_depolarization=1e-4,
    before_measure_flip_probability=1e-4,
)
piece = np.random.default_rng(1).random(800 * 3000) < 0.3


def work():
    limit = lambda mib: lab.ask("user", "limit", "default", "--unread_mib", mib)
    cluster, bad = seamgrid.Cluster(lab.file), 0
    limit(100)  # Its windows need that to open.
    for trial in range(60):
        producer = cluster.open_producer(
            f"s{trial}",
            circuit,
            when_full="raise",
            rule="plain",
            core=30_000,
            rounds_per_shot=seamgrid.ENDLESS,
        )
        limit(1)
        try:
            for _ in range(1000):
                with suppress(seamgrid.BacklogFull):
                    producer.append(piece)
            raise RuntimeError("the limit was never reached")
        except seamgrid.Error as error:
            assert "the shot can't be finished" in str(error)
        limit(100)
        if CONTROL:
            producer.flush()
        before = producer.position
        try:
            producer.append(piece[:4000])
        except (seamgrid.Error, seamgrid.BacklogFull):
            bad += producer.position != before
        producer.close()
        cluster.delete_stream(f"s{trial}")
    assert bad == 0, f"{bad} calls of 60 raised, and took their rounds"


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
assert worker.exitcode == 0, "a call was both refused and taken"
