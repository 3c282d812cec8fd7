"""One machine of three that goes back to a snapshot from before the upgrade, program and all, fails no client of an `ensemble` stream."""

import seamgrid
import stim
from release_lab import *

circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=3, rounds=5, after_clifford_depolarization=0.01
)
old = SECOND
lab = Lab(3, release=old, tls=True)
lab.start(*lab.ids)
assert lab.serve()
lab.stop(0)
lab.back_up(0)
lab.start(0)
assert lab.serve()
lab.upgrade()
assert lab.upgraded()
seamgrid.Cluster(lab.file).open_producer("night", circuit, rule="ensemble")
lab.kill(0)
lab.put_back(0)
lab.start(0, release=NEW if CONTROL else old)
time.sleep(6)
errors = []
for _ in range(40):
    try:
        seamgrid.Cluster(lab.file).open_producer("night", circuit, rule="ensemble")
    except seamgrid.Error as error:
        errors.append(error)
assert not errors, f"{len(errors)} of 40 openings failed: {errors[0]}"
