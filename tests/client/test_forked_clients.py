"""Workers that are forked while their parent's client is in its first TLS handshakes."""

import subprocess
import sys
from collections.abc import Callable

from harness import Cluster

# OpenSSL takes its locks longest when a process first uses it, so each parent is a new child of this program.
PROGRAM = """
import multiprocessing, sys, seamgrid, stim
context = multiprocessing.get_context("fork")
model = stim.DetectorErrorModel("error(0.1) D0 L0")

def parent():
    cluster = seamgrid.Cluster(sys.argv[1])
    opening = cluster.open_producer
    workers = [context.Process(target=opening, args=(f"run-{n}", model), daemon=True) for n in range(4)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(70)
        assert worker.exitcode == 0

for run in range(40):
    process = context.Process(target=parent)
    process.start()
    process.join()
    assert process.exitcode == 0
"""


def test_forked_workers_connect_with_credentials(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, "--tls")
    subprocess.run([sys.executable, "-c", PROGRAM, cluster.file], check=True, timeout=600)
