"""Starts, kills, copies and restores the nodes of a cluster on loopback, for the checks of faults."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import time

import seamgrid
from common import TMP, command
from seamgrid.circuits import modular_memory

TMP.chmod(0o755)
CIRCUIT = modular_memory(distance=5, rounds=21, p_bulk=0.003)
HOST = f"127.78.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
FILE = TMP / "cluster.toml"
running = {}


def port(node):
    return 17500 + 10 * node


def start(*nodes):
    for node in nodes:
        words = f"seamgrid node --cluster {FILE} --id {node} --dir {TMP}/node{node} --units 1".split()
        running[node] = subprocess.Popen(
            words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
        )


def signal_family(node, number):
    pid = running[node].pid
    children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split()
    subprocess.run(["kill", f"-{int(number)}", str(pid), *children], stderr=subprocess.DEVNULL)


def kill(*nodes):
    for node in nodes:
        if running[node].poll() is None:
            signal_family(node, signal.SIGKILL)
        running.pop(node).wait()
    time.sleep(0.2)


atexit.register(lambda: kill(*running))


def snapshot(node):
    """Copies a running node's directory, as a snapshot of its machine would."""
    signal_family(node, signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", TMP / f"node{node}", TMP / f"copy{node}"], check=True)
    signal_family(node, signal.SIGCONT)


def restore(node):
    shutil.rmtree(TMP / f"node{node}")
    (TMP / f"copy{node}").rename(TMP / f"node{node}")


def status():
    return json.loads(command("status", "--cluster", FILE, "--json", check=False).stdout or '{"nodes": []}')[
        "nodes"
    ]


def all_serve(seconds=40):
    deadline = time.time() + seconds
    while {node["state"] for node in status()} != {"serving"}:
        if time.time() > deadline:
            return False
        time.sleep(0.3)
    return True


def found(count=3):
    nodes = ", ".join(f'{{ id = {node}, address = "{HOST}:{port(node)}" }}' for node in range(count))
    FILE.write_text(f'version = 1\nname = "lab"\npage_host = "{HOST}"\nnodes = [{nodes}]\n')
    start(*range(count))
    assert all_serve(), "the new cluster didn't start"


def join(node, *verb):
    """`machine add`, or `machine replace N`, and the new node's start."""
    address = f"{HOST}:{port(node)}"
    words = ["seamgrid", "machine", *verb, "--id", node, "--address", address, "--cluster", FILE]
    change = subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while address not in FILE.read_text() and change.poll() is None:
        time.sleep(0.1)
    start(node)
    assert change.wait(120) == 0 and all_serve(), f"node {node} didn't join"


def shots(seed):
    return CIRCUIT.compile_detector_sampler(seed=seed).sample(40)


def write(name, seed, count):
    """Has the stream's first `count` shots acknowledged."""
    producer = seamgrid.Cluster(FILE).open_producer(name, CIRCUIT)
    producer.append_shots(shots(seed)[producer.position.shot : count])
    producer.flush(20)


def check_stream(name, seed, count):
    """The stream has no cursor yet, and gives the corrections of its own first `count` shots."""
    consumer, decoder = (
        seamgrid.Cluster(FILE).open_consumer(name),
        seamgrid.Decoder.from_stim_circuit(CIRCUIT),
    )
    assert consumer.saved.position.stream_round == 0, f"{name} was never read, yet has {consumer.saved}"
    for number, shot in enumerate(shots(seed)[:count]):
        parts = [consumer.read(10)]
        while not parts[-1].completes_shot:
            parts.append(consumer.read(10))
        edges = sorted(edge for part in parts for edge in part.edges.tolist())
        assert edges == sorted(decoder.decode_to_edges_array(shot).tolist()), (
            f"shot {number} of {name} has another's edges"
        )
