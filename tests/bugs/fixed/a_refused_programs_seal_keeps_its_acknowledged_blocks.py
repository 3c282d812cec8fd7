"""A program's seal after "no room" corrects every round of its acknowledged blocks, and gives their outcomes. CONTROL=1 raises the limit first."""

from contextlib import suppress

import numpy as np
import seamgrid
import stim
from release_lab import *

lab = Lab(1)
lab.start(0)
assert lab.serve()
N, ROUNDS = 800, 20
join = lambda values: " ".join(map(str, values))
data, checks = range(0, 2 * N + 1, 2), range(1, 2 * N, 2)
cycle = f"X_ERROR(0.001) {join(data)}\nCX {join(q for a in checks for q in (a - 1, a, a + 1, a))}\nMR(0.001) {join(checks)}\n"
detectors = lambda *backs: (
    "".join(f"DETECTOR({i},0) {join(f'rec[{i - back}]' for back in backs)}\n" for i in range(N))
    + "SHIFT_COORDS(0,1)\n"
)
blocks = {
    "start": f"R {join(range(2 * N + 1))}\n" + cycle + detectors(N),
    "idle": (cycle + detectors(N, 2 * N)) * ROUNDS + "OBSERVABLE_INCLUDE(1) rec[-1]",
    "end": f"M(0.001) {join(data)}\n" + detectors(N + 1, N, 2 * N + 1) + "OBSERVABLE_INCLUDE(0) rec[-1]",
}
program = seamgrid.Program(
    {name: stim.Circuit(text) for name, text in blocks.items()},
    after={"start": ["idle"], "idle": ["idle", "end"]},
    core=30_000,
    buffer=10,
)
loud = np.random.default_rng(1).random(N * ROUNDS) < 0.3
limit = lambda mib: lab.ask("user", "limit", "default", "--unread_mib", mib)
limit(200)
device = seamgrid.Cluster(lab.file).open_program("s", program, when_full="raise")
limit(1)
device.append("start", loud[:N])
try:
    for _ in range(100_000):
        with suppress(seamgrid.BacklogFull):
            device.append("idle", loud)
            device.flush(60)
    raise RuntimeError("the limit was never reached")
except seamgrid.Error as error:
    assert "the shot can't be finished" in str(error)
idles = device.acknowledged.block - 1
if CONTROL:
    limit(200)
    device.flush(60)
device.seal()
limit(200)
device.close()
updates = list(device)
rounds, outcomes = sum(u.rounds for u in updates), sum(o[1] == 1 for u in updates for o in u.outcomes)
say(
    found
    := f"{idles} idle blocks, of {1 + idles * ROUNDS} rounds, were acknowledged: {rounds} rounds, {outcomes} outcomes"
)
assert rounds >= 1 + idles * ROUNDS and outcomes >= idles, found
