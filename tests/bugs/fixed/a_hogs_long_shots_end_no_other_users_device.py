"""A device that waits when full gets no error because another user's long shots fill the node. CONTROL=1 leaves those out."""

import threading

from operator_lab import *

lab = Lab(1, 'credentials = "credentials"\n[limits]\nnode_unread_mib = 32')
for user in "ada", "bob":
    assert lab.run("user", "add", user, "--out", TMP / user)[0] == 0
ada, bob = (seamgrid.Cluster(TMP / user / "cluster.toml") for user in ("ada", "bob"))
CIRCUIT = stim.Circuit.generated(
    "repetition_code:memory",
    distance=49,
    rounds=30,
    before_round_data_depolarization=0.01,
    before_measure_flip_probability=0.01,
)
device = bob.open_device("short", CIRCUIT, soft_readout=True, core=0, rounds_per_shot=5000)
hog = ada.open_device("long", CIRCUIT, soft_readout=True, core=0, rounds_per_shot=1_000_000)
chances = np.random.default_rng(1).random(48 * 10_000) ** 8 / 2
try:
    for _ in range(0 if CONTROL else 99):
        hog.append_measurements(np.zeros(len(chances), bool), flip_probabilities=chances)
        hog.flush(10)
except (seamgrid.Error, TimeoutError) as error:
    print("ada:", error)
threading.Timer(5, ada.delete_stream, ["long"]).start()  # She does as she is told.
try:
    count = 48 * 5000 + 49
    device.append_measurements(np.zeros(count, bool), flip_probabilities=chances[:count])
    device.flush(40)
except seamgrid.Error as error:
    raise AssertionError(f"bob's one shot has 0.6 MB, yet: {error}") from None
