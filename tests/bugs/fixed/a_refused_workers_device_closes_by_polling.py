"""A worker's device whose shot had no room closes by polling `close(timeout=0)` once the limit is raised. CONTROL=1 waits 10 s in each call."""

import multiprocessing
from contextlib import suppress

import numpy as np
import seamgrid
import stim
from release_lab import *

END, KIND = os.environ.get("END", "close"), os.environ.get("KIND", "device")
TIMEOUT = 10 if CONTROL else 0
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
    limit(100)  # Its windows need that to open.
    stream = getattr(seamgrid.Cluster(lab.file), f"open_{KIND}")(
        "s", circuit, when_full="raise", rule="plain", core=30_000, rounds_per_shot=seamgrid.ENDLESS
    )
    limit(1)
    try:
        for _ in range(1000):
            with suppress(seamgrid.BacklogFull):
                (stream.append_measurements if KIND == "device" else stream.append)(piece)
        raise RuntimeError("the limit was never reached")
    except seamgrid.Error as error:
        assert "the shot can't be finished" in str(error)
    if os.environ.get("RAISED") != "0":
        limit(100)
    start, calls = time.time(), 0
    while True:
        calls += 1
        try:
            getattr(stream, END)(timeout=TIMEOUT)
            break
        except TimeoutError as error:
            assert time.time() < start + 120, f"{calls} calls in 120 s have timed out: {error}"
            time.sleep(0.05)
    say(f"{END} took {calls} calls and {time.time() - start:.1f} s")


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
assert worker.exitcode == 0, "the worker couldn't end its shot"
