"""When a disk's bound shrinks below what a dead consumer's stream holds, another user is not refused."""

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
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(TMP / "disk").free - 800 * MIB)
    time.sleep(3)
    try:
        bob.open_producer("small", circuit).close()
        failure = None
    except Exception as error:
        failure = error
    status = cluster.run("status", check=False)
    assert not failure, f"status exits {status.returncode}, and Bob's opening gave: {failure}"
finally:
    cluster.destroy()
