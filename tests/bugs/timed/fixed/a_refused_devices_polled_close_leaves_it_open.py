"""A device whose polled `close` ends in "seal the shot" can seal it and go on, as after a waiting `close`. CONTROL=1 waits in the call."""

import multiprocessing
from contextlib import suppress

import numpy as np
import seamgrid
import stim
from release_lab import *

KIND = os.environ.get("KIND", "device")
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
    cluster, errors = seamgrid.Cluster(lab.file), []
    for trial in range(20):
        limit(100)  # Its windows need that to open.
        stream = getattr(cluster, f"open_{KIND}")(
            f"s{trial}",
            circuit,
            when_full="raise",
            rule="plain",
            core=30_000,
            rounds_per_shot=seamgrid.ENDLESS,
        )
        append = stream.append_measurements if KIND == "device" else stream.append
        limit(1)
        try:
            for _ in range(1000):
                with suppress(seamgrid.BacklogFull):
                    append(piece)
            raise RuntimeError("the limit was never reached")
        except seamgrid.Error as error:
            assert "the shot can't be finished" in str(error)
        try:
            for _ in range(3000):
                with suppress(TimeoutError):
                    stream.close(None if CONTROL else 0)
                    break
                time.sleep(0.02)
            say("closed")
        except seamgrid.Error as error:
            assert "the shot can't be finished" in str(error)
            try:
                stream.seal()
                limit(100)
                for _ in range(600):
                    with suppress(seamgrid.BacklogFull):
                        append(piece[:8000])
                        break
                    time.sleep(0.1)
                say("went on")
            except seamgrid.Error as error:
                errors.append(error)
            stream.close(60)
        cluster.delete_stream(f"s{trial}")
    assert not errors, f"{len(errors)} of 20: {errors[0]}"


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
assert worker.exitcode == 0, "a close that failed left the device closed"
