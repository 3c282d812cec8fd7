"""A new stream opens while two cells of five are cut off from the other machines (LOG3, OPS17).

15 nodes, replicas = 3. Nodes 9 to 14, which are no voters, lose their links to nodes 0 to 8; clients reach all. Each of 40 clients
then opens a stream and saves a shot. CONTROL=1 cuts nothing.
"""

import os
import time

os.environ["NODES"] = "15"
import core_lab as lab
from concurrent.futures import ThreadPoolExecutor
import seamgrid
from nodes import CIRCUIT, shots

lab.found("replicas = 3\n")
away, model, shot = range(9, 15), seamgrid.Model.from_stim_circuit(CIRCUIT), shots(1)
for n in [] if os.environ.get("CONTROL") else away:
    lab.drop(n, range(9))
time.sleep(10)
print([(node["id"], node["state"]) for node in lab.status()["nodes"]])


def attempt(n):
    start = time.time()
    try:
        with seamgrid.Cluster(lab.FILE).open_producer(f"s{n}", model) as producer:
            producer.append_shots(shot)
            producer.flush(30)
    except Exception as error:
        return f"client {n} after {time.time() - start:.0f} s: {error}"


failures = [text for text in ThreadPoolExecutor(40).map(attempt, range(40)) if text]
assert not failures, f"{len(failures)} of 40 clients opened no stream:\n" + "\n".join(failures)
