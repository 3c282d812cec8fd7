"""On a disk that has shrunk below what a dead consumer's stream holds, a user who reads goes on, or `status` warns.

CONTROL=1 leaves the disk alone.
"""

import os
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, "-u", *sys.argv],
        {**os.environ, "IN_NAMESPACE": "1"},
    )

import shutil
import time
from common import TMP
import numpy as np
import seamgrid as sg
import stim
from harness import Cluster
from release_lab import small_disk

MIB = 1 << 20
small_disk(TMP / "disk", "size=2000m")
cluster = Cluster(TMP / "disk" / "cluster")
circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=65, rounds=7, after_clifford_depolarization=0.05
)
mebibyte = np.random.default_rng(1).integers(256, size=(1 << 14, 64), dtype=np.uint8)


def append(producer):
    for tries_left in reversed(range(100)):
        try:
            return producer.append_shots(mebibyte[:4096], bit_packed=True)
        except sg.BacklogFull:
            if not tries_left:
                raise
            time.sleep(0.1)


try:
    cluster.up("--nodes", 1, "--tls", "--units", 1)
    for user in "ada", "bob":
        cluster.run("user", "add", user, "--out", TMP / user)
    ada, bob = (sg.Cluster(TMP / user / "cluster.toml") for user in ("ada", "bob"))
    with ada.open_producer("unread", circuit) as hog:
        for _ in range(150):
            hog.append_shots(mebibyte, bit_packed=True)
    if not os.environ.get("CONTROL"):  # Another program's file.
        with (TMP / "disk" / "other").open("w") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(TMP / "disk").free - 740 * MIB)
    time.sleep(3)
    producer, consumer = bob.open_producer("small", circuit, when_full="raise"), bob.open_consumer("small")
    failure = None
    try:
        for _ in range(240):
            append(producer)
            producer.flush(10)
            consumer.confirm([consumer.read(60) for _ in range(4096)][-1])
    except Exception as error:
        failure = error
    state = cluster.node(0)["state"]
    assert not failure or state != "serving", f"the node is {state}, and Bob was told: {failure}"
finally:
    cluster.destroy()
