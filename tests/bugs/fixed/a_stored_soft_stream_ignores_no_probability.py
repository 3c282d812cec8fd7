"""A soft stream that 0.3.0 stored, of a circuit that is now refused, is read whole, and takes no shot whose probabilities it would ignore.

CONTROL=1 has a circuit that is still taken.
"""

from release_lab import *

CLIENT = """
import json, sys, numpy as np, seamgrid, stim
file, name, until, other = sys.argv[1:]
circuit = stim.Circuit.generated("repetition_code:memory", distance=5, rounds=30, before_round_data_depolarization=0.02)
readout = "X_ERROR(0.005) 1 3 5 7\\n" + ("X_ERROR(0.001) 1 3 5 7\\n" if other == "two" else "")
circuit = stim.Circuit(str(circuit).replace("MR 1 3 5 7", readout + "MR 1 3 5 7"))
shots = circuit.compile_sampler(seed=1).sample(40)
drain = {"drain": True} if (name, until, other) == ("resumed", "40", "two") else {}
device = seamgrid.Cluster(file).open_device(name, circuit, soft_readout=True, **drain)
results, refusal = shots[device.position[0] : int(until)].ravel(), ""
try:
    device.append_measurements(results, flip_probabilities=np.where(np.arange(len(results)) % 125 < 120, 0.005, 0))
    device.flush()
except seamgrid.Error as error:
    refusal = str(error)
if until == "40":
    device.close()
    print(json.dumps([refusal, [[update.shot, *map(int, edge)] for update in device for edge in update.edges]]))
"""


def run(release, name, until):
    words = [release / "python", "-c", CLIENT, lab.file, name, str(until), "one" if CONTROL else "two"]
    return json.loads(subprocess.run(words, stdout=subprocess.PIPE, check=True, timeout=300).stdout or "null")


lab = Lab(1, release=FOURTH)
lab.start(0)
assert lab.serve(release=FOURTH)
_, expected = run(FOURTH, "whole", 40)
run(FOURTH, "resumed", 5)
lab.stop(0)
lab.start(0, release=NEW)
assert lab.serve() and lab.upgraded()
refusal, edges = run(NEW, "resumed", 40)
stored = lambda edges: [edge for edge in edges if edge[0] < 5]
assert stored(expected) and stored(edges) == stored(expected), "the stored shots have other edges"
if CONTROL:
    assert not refusal and edges != stored(edges), refusal
else:
    assert "M(p)" in refusal and edges == stored(edges), (
        f"it took {edges[-1][0] - 4} more shots, and said {refusal!r}"
    )
