"""A job catches up after a power loss of 75 s, on links of twice its load and disks whose syncs then take 1.5 s.

A race. CONTROL=1 gives the links ten times the load. Needs root.
"""

import json
import os
import subprocess
import time

os.environ.update(NODES="3", UNITS="2")
import links_lab as lab
from common import TMP, command

STREAMS, RATE, SPARE = 30, 1500, 10 if os.environ.get("CONTROL") else 2
SLOW = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  usleep(1500000);
  return syscall(SYS_fdatasync, fd);
}
"""


def carried():
    links = {link["ifname"]: link["stats64"] for link in json.loads(lab.shell("ip -s -j link", "hub"))}
    return [links[f"to{n}"][way]["bytes"] for n in lab.NODES for way in ("rx", "tx")]


def lags():
    """Each stream's, in seconds. A stream that no node shows counts from the job's start."""
    done = [(stream["acknowledged"] - stream["backlog"]) / RATE for stream in lab.status()["streams"]]
    return [time.time() - start - each for each in done + [0] * (STREAMS - len(done))]


subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", TMP / "slow.so", "-xc", "-"], input=SLOW, text=True, check=True
)
lab.found()
(TMP / "w.toml").write_text(
    f'name = "load"\nseed = 1\nseconds = 2000\n[[streams]]\ncount = {STREAMS}\ndistance = 15\n'
    f'modules = [2, 1]\np_bulk = 0.004\np_seam = 0.1\nrounds_per_shot = 45\nrule = "plain"\nrate = {RATE}\n'
)
command("submit", "w.toml", "--cluster", lab.FILE)
while not lab.status()["acknowledged"]:
    time.sleep(0.2)
start = time.time()
time.sleep(5)
began, before = time.time(), carried()
time.sleep(8)
load = max(b - a for a, b in zip(before, carried(), strict=True)) / (time.time() - began) / 1e6
start += min(lags())
lab.cap(SPARE * load, lab.NODES, 20)
time.sleep(6)
assert max(lags()) < 4, "it doesn't keep up even before the outage"

lab.kill(*lab.NODES)
time.sleep(75)
lab.start(*lab.NODES[:-1], prefix=f"env LD_PRELOAD={TMP}/slow.so")
time.sleep(6)
lab.start(lab.NODES[-1], prefix=f"env LD_PRELOAD={TMP}/slow.so")
time.sleep(150)
behind = sum(lags()) / STREAMS
print(f"{behind:.0f} s behind on average")
assert behind < 30
