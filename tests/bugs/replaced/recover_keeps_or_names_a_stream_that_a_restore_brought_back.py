"""Rounds acknowledged after a restore are kept, or named by `recover`, though a returning node knows of the stream's earlier deletion."""

import seamgrid
import stim
from release_lab import *

circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=3, rounds=9, after_clifford_depolarization=0.01
)
lab = Lab(3)
lab.start(0, 1, 2)
assert lab.serve()


def append(shots):
    with seamgrid.Cluster(lab.file) as cluster:
        producer = cluster.open_producer("precious", circuit)
        producer.append_shots(circuit.compile_detector_sampler().sample(shots))
        producer.flush(60)
        return producer.position.shot


append(10)
lab.stop(0, 1, 2)
lab.back_up(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()
if not CONTROL:
    lab.ask("stream", "delete", "precious")  # By mistake, which is why the cluster is restored.
time.sleep(3)

lab.stop(0, 1, 2)
lab.roll_back(0, 1)  # The third machine is away.
lab.start(0, 1)
assert lab.serve()
assert append(100) == 110
lab.start(2)
time.sleep(8)
said = lab.ask("recover", check=False).stdout + (last := lab.ask("recover", "--yes").stdout)
assert lab.serve()
time.sleep(3)
listed = lab.ask("stream", "list").stdout + lab.ask("status").stdout
aside = len(list(TMP.glob("node*/journal/aside-*")))
assert "precious" in said + listed, (
    f"100 shots were acknowledged after the restore, and their stream is gone, with {aside} files set aside; `recover` said: {' '.join(last.split())}"
)
