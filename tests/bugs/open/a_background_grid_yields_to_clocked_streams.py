"""With no fault, `predict --cluster --grid`, a background stream, doesn't hold up a stream with a clock."""

import os
import subprocess

from nodes import TMP
from seamgrid.circuits import modular_memory
from units_lab import CONTROL, Probe, started

NODES = int(os.environ.get("NODES", 1))
circuit = modular_memory(distance=35, rounds=2000, p_bulk=0.005)
circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True).to_file(
    TMP / "model.dem"
)
(TMP / "shots.b8").write_bytes(
    circuit.compile_detector_sampler(seed=1).sample(4, bit_packed=True).tobytes() * 100
)
nodes = started(NODES, units=4)
probe = Probe(nodes)
words = [
    "seamgrid",
    "predict",
    "--dem",
    TMP / "model.dem",
    "--in",
    TMP / "shots.b8",
    "--out",
    TMP / "out",
    "--core",
    "0",
    "--cluster",
    nodes.file,
]
predict = subprocess.Popen(words + ([] if CONTROL else ["--grid", os.environ.get("GRID", "2x2x1")]))
try:
    worst = probe.worst_wait(25, most=60)
finally:
    predict.kill()
print(f"the clocked stream's worst wait: {worst:.2f} s")
assert worst < 1, f"a small shot of a clocked stream waited {worst:.1f} s behind a background stream's grid"
