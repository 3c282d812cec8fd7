"""A worker whose large call was admitted, and read, can finish its shot under a user's limit. CONTROL=1 puts that limit on the stream instead."""

import multiprocessing
import threading

import numpy as np
import seamgrid
import stim
from release_lab import *

lab = Lab(1, limits=("stream" if CONTROL else "user") + "_unread_mib = 1")
lab.start(0)
assert lab.serve()
circuit = stim.Circuit.generated(
    "repetition_code:memory",
    distance=801,
    rounds=32_000,
    before_round_data_depolarization=0.01,
    before_measure_flip_probability=0.007,
)
events = np.random.default_rng(1).random(circuit.num_detectors) < 0.2


def work():
    cluster = seamgrid.Cluster(lab.file)
    producer = cluster.open_producer("s", circuit, when_full="raise", rule="plain")
    consumer = cluster.open_consumer("s")
    assert producer.lookahead < 1000  # So an unfinished window has under 100 KB.
    threading.Thread(target=lambda: [consumer.confirm(each) for each in consumer], daemon=True).start()

    def is_taken(piece):
        try:
            producer.append(piece)
        except seamgrid.BacklogFull:
            return False
        except seamgrid.Error as error:
            raise AssertionError(
                f"with {consumer.saved.position.round} of 30000 rounds read: {error}"
            ) from None
        return True

    for piece in np.split(events, [800 * 30_000]):  # 2.3 MB, and then the rest.
        assert until(lambda piece=piece: is_taken(piece), 120), "it is refused for good"


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
assert worker.exitcode == 0, "the shot couldn't be finished"
