"""`cluster.job(id).stats()` follows the tasks that c689fd7a submitted, also if they name their decoders.

CONTROL=1 submits them with this release.
"""

import subprocess

from common import TMP
from release_lab import CONTROL, FOURTH, NEW, Lab

import seamgrid

lab = Lab(1, release=NEW if CONTROL else FOURTH)
lab.start(0)
assert lab.serve()
wanted = [(f"seamgrid-{rule}-2", d) for rule in ("plain", "correlated") for d in (3, 5)]
SUBMIT = f"""
import seamgrid, sinter
from seamgrid.circuits import modular_memory
tasks = [
    sinter.Task(circuit=modular_memory(distance=d, rounds=d, p_bulk=0.001), decoder=name, json_metadata=dict(d=d))
    for name, d in {wanted}
]
print(seamgrid.Cluster("cluster.toml").submit(tasks, max_shots=1000).id)
"""
job = subprocess.check_output([(NEW if CONTROL else FOURTH) / "python", "-c", SUBMIT], cwd=TMP, text=True)
lab.upgrade()
rows = seamgrid.Cluster(lab.file).job(job.strip()).wait().stats()
got = [(row.decoder, row.json_metadata["d"]) for row in rows]
assert got == wanted, f"the tasks were {wanted}, and the results are {got}"
