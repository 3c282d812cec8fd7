"""A producer of 1.5 MB/s keeps up while every sync takes 600 ms.

CONTROL=1 makes them take 100 ms.
"""

import os
import subprocess
import time

import numpy as np
import seamgrid
import stim
from admin_lab import CONTROL, TMP, Lab

SLOW = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  if (access("%s", F_OK) == 0) usleep(%d);
  return syscall(SYS_fdatasync, fd);
}
""" % (TMP / "slow", 100_000 if CONTROL else 600_000)
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", TMP / "slow.so", "-xc", "-"], input=SLOW, text=True, check=True
)
os.environ["LD_PRELOAD"] = str(TMP / "slow.so")
lab = Lab(3)
del os.environ["LD_PRELOAD"]

RATE, SECONDS = 1500, 16
model = stim.DetectorErrorModel("".join(f"error(0.1) D{n} L0\n" for n in range(4000)))
rows = np.random.default_rng(1).random((5, 4000)) < 0.25  # About 1 kB each.
with seamgrid.Cluster(lab.file) as cluster, cluster.open_producer("paced", model) as producer:
    producer.append_shots(rows[:1])
    producer.flush(60)
    per_shot = producer.acknowledged
    (TMP / "slow").touch()
    start, sent = time.time(), 0
    while (elapsed := time.time() - start) < SECONDS:
        if sent < elapsed * RATE:
            producer.append_shots(rows)
            sent += len(rows)
        else:
            time.sleep(0.002)
    behind = elapsed - producer.acknowledged / per_shot / RATE
    (TMP / "slow").unlink()
print(f"{behind:.1f} s behind")
assert behind < 4
