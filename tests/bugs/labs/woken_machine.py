"""A machine hangs, its name goes to another, and it wakes while that one is paused. Import it first."""

import leads_hosts as lab  # isort: skip

import signal
import subprocess
import sys
import time

from common import TMP

SUCCESSOR = 3
WRITE = """import os, signal, sys, seamgrid, stim
circuit = stim.Circuit.generated("repetition_code:memory", distance=3, rounds=3, after_clifford_depolarization=0.05)
with seamgrid.Cluster(sys.argv[1]) as cluster, cluster.open_producer(sys.argv[2], circuit) as producer:
    print(producer.position.shot, flush=True)
    for pid in sys.argv[3:]:
        os.kill(int(pid), signal.SIGSTOP)
    producer.append_shots(circuit.compile_detector_sampler().sample(20))
    producer.flush(20)
    print("acknowledged", flush=True)"""


def name_hosts(file, *hosts):
    (TMP / file).write_text(
        "127.0.0.1 localhost\n" + "".join(f"{lab.ip(host)} m{n}\n" for n, host in enumerate(hosts))
    )


def write(hosts, name, *paused):
    view = ["unshare", "--mount", "sh", "-c", f'mount --bind {TMP / hosts} /etc/hosts && exec "$@"', "sh"]
    words = [*view, sys.executable, "-c", WRITE, lab.FILE, name, *map(str, paused)]
    return subprocess.run(["timeout", "90", *words], stdout=subprocess.PIPE, text=True).stdout.split()


def one_node_acknowledges(then):
    """To a client with the stale name, while the other two are paused. `then` is what happens to the old machine."""
    name_hosts("hosts", 0, 1, 2)
    name_hosts("stale", 0, 1, 2)
    lab.run("mount", "--bind", TMP / "hosts", "/etc/hosts")  # Only in this program's namespace.
    lab.found(address=lambda n: f"m{n}", before_start=lambda: lab.add_host(SUCCESSOR))
    write("hosts", "old")
    assert lab.all_serve()
    time.sleep(3)
    lab.send(signal.SIGSTOP, 1)
    time.sleep(4)
    name_hosts("hosts", 0, SUCCESSOR, 2)
    words = f"seamgrid node --cluster {lab.FILE} --id 1 --dir {TMP}/new --units 1".split()
    lab.running[SUCCESSOR] = subprocess.Popen(lab.on(SUCCESSOR) + words, stderr=subprocess.DEVNULL)
    assert lab.all_serve(), "the new machine didn't join"
    time.sleep(3)
    lab.send(signal.SIGSTOP, SUCCESSOR)
    then()
    time.sleep(3)
    return "acknowledged" in write("stale", "new", lab.running[2].pid)
