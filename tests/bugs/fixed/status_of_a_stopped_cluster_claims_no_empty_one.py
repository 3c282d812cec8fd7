"""`status` doesn't say that a stopped cluster with saved rounds has none. CONTROL=1 leaves it running."""

import os
import subprocess
import tempfile

import seamgrid
from seamgrid.circuits import modular_memory

with tempfile.TemporaryDirectory() as top:
    os.chmod(top, 0o755)
    file, down = f"{top}/c/cluster.toml", ["seamgrid", "down", "--dir", f"{top}/c"]
    try:
        subprocess.run(["seamgrid", "up", "--dir", f"{top}/c", "--units", "1"], check=True, timeout=90)
        circuit = modular_memory(distance=3, rounds=3, p_bulk=0.001)
        with seamgrid.Cluster(file).open_producer("s", circuit) as producer:
            producer.append_shots(circuit.compile_detector_sampler().sample(10))
        if not os.environ.get("CONTROL"):
            subprocess.run(down, check=True, timeout=90)
        status = ["seamgrid", "status", "--cluster", file]
        said = subprocess.run(status, capture_output=True, text=True, timeout=90).stdout
        assert "Streams: 0." not in said, said.splitlines()[1]
    finally:
        subprocess.run(down, timeout=90)
