"""A worker's device whose shot has no room seals it with one call while one node of three is down. CONTROL=1 kills no node."""

import multiprocessing
from contextlib import suppress

import numpy as np
import seamgrid
import stim
from release_lab import *

TIMEOUT = float(os.environ["TIMEOUT"]) if "TIMEOUT" in os.environ else None
TRIALS = 12
lab = Lab(3)
lab.start(0, 1, 2)
assert lab.serve()
if not CONTROL:
    lab.kill(2)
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
    cluster, errors = seamgrid.Cluster(lab.file), []
    for trial in range(TRIALS):
        limit(100)  # Its windows need that to open.
        device = cluster.open_device(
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
                    device.append_measurements(piece)
            raise RuntimeError("the limit was never reached")
        except seamgrid.Error as error:
            assert "the shot can't be finished" in str(error)
        try:
            device.seal() if TIMEOUT is None else device.seal(TIMEOUT)
        except seamgrid.Error as error:
            errors.append(error)
            device.seal()
        assert device.position == (1, 0)
        cluster.delete_stream(f"s{trial}")
    assert not errors, f"{len(errors)} seals of {TRIALS} raised: {errors[0]}"


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
assert worker.exitcode == 0, "a seal refused to drop the rounds that had no room"
