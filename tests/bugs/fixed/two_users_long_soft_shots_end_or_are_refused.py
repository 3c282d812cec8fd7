"""Two users' soft devices that a node has admitted finish their shots, or hear that they can't.

CONTROL=1 gives all devices to one user.
"""

import atexit
import os
import re
import time

import numpy as np
import stim
from common import TMP
from harness import Cluster

import seamgrid

TMP.chmod(0o777)
cluster = Cluster(TMP / "cluster")
atexit.register(cluster.destroy)
cluster.up("--nodes", 1, "--tls")
cluster.down()
text = re.sub(r"(?m)^node_unread_mib.*\n", "", cluster.file.read_text())
text += "" if "[limits]" in text else "\n[limits]\n"
cluster.file.write_text(text.replace("[limits]", "[limits]\nnode_unread_mib = 32"))
cluster.up("--units", 1)
for user in ("ada", "bob"):
    cluster.run("user", "add", user, "--out", TMP / user)
circuit = stim.Circuit.generated(
    "repetition_code:memory",
    distance=51,
    rounds=15_000,
    after_clifford_depolarization=0.003,
    before_measure_flip_probability=0.01,
)
users = ["ada", "ada" if os.environ.get("CONTROL") == "1" else "bob"]
clients, devices = [seamgrid.Cluster(TMP / user / "cluster.toml") for user in users], []
try:
    for n in range(40):
        devices.append(clients[n % 2].open_device(f"q{n}", circuit, soft_readout=True, when_full="raise"))
except seamgrid.Error as error:
    print(error)
bits = circuit.compile_sampler(seed=1).sample(1)[0]
chances = np.random.default_rng(1).random(len(bits)) ** 8 / 2
pieces = list(zip(np.array_split(bits, 100), np.array_split(chances, 100), strict=True))
given, ended, said, progress = [0] * len(devices), set(), None, time.monotonic()
try:
    while len(ended) < len(devices):
        for n, device in enumerate(devices):
            while update := device.poll():
                progress = time.monotonic()
                ended |= {n} if update.completes_shot else set()
            if given[n] == len(pieces):
                try:
                    device.flush(0.01)
                except TimeoutError as error:
                    said = error
                continue
            try:
                device.append_measurements(pieces[given[n]][0], flip_probabilities=pieces[given[n]][1])
                given[n], progress = given[n] + 1, time.monotonic()
                device.flush(0.01)
            except (seamgrid.BacklogFull, TimeoutError) as error:
                said = error
                time.sleep(0.002)
        assert time.monotonic() - progress < 45, (
            f"{len(ended)} of {len(devices)} shots ended, and all is read; the node is "
            f"{cluster.node(0)['state']}, and calls only say: {said!r}"
        )
    print(len(ended), "shots ended")
except seamgrid.Error as error:
    print(error)
    assert "can't be finished" in str(error), error
finally:
    for n in range(len(devices)):
        clients[n % 2].delete_stream(f"q{n}")
