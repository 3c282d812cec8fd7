"""Writes cluster.tar.xz, a stopped three-node cluster of release 1, and streams.npz, what its streams mean.

Run it with that release's Python and `seamgrid` program.
"""

import subprocess
import tempfile
from pathlib import Path

import numpy as np

import seamgrid
from seamgrid.circuits import modular_memory

assert seamgrid.RULE_VERSION == 1
HERE = Path(__file__).resolve().parent
CIRCUIT = modular_memory(distance=3, rounds=60, p_bulk=0.007)
SHOTS = CIRCUIT.compile_detector_sampler(seed=1).sample(12)
MODEL = seamgrid.Model.from_stim_circuit(CIRCUIT)
assert 0 < 3 * MODEL.core < MODEL.rounds
# The user, the rule, the rounds that are appended, and the round that the cursor has passed.
STREAMS = {
    "closed": ("ada", "plain", 720, 0),
    "between-shots": ("ada", "correlated", 480, 180),
    "in-mid-shot": ("default", "plain", 530, 250),
    "empty": ("default", "correlated", 0, 0),
}


def run(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True)


def write(client: seamgrid.Cluster, name: str, user: str, rule: str, rounds: int) -> None:
    producer = client.open_producer(name, CIRCUIT, rule=rule, user=user)
    shots, more = divmod(rounds, MODEL.rounds)
    producer.append(SHOTS.reshape(-1)[: shots * SHOTS.shape[1] + MODEL.first_detector(more)])
    producer.close() if shots == len(SHOTS) else producer.flush()


def fill(cluster_file: Path) -> None:
    client = seamgrid.Cluster(cluster_file)
    arrays = {"circuit": str(CIRCUIT), "shots": SHOTS}
    for name, (user, rule, rounds, confirmed) in STREAMS.items():
        write(client, "deleted", user, rule, len(SHOTS) * MODEL.rounds)
        whole = list(client.open_consumer("deleted", user=user))
        client.delete_stream("deleted", user=user)

        write(client, name, user, rule, rounds)
        consumer, cursor = client.open_consumer(name, user=user), 0
        while cursor < confirmed:
            part = consumer.read()
            cursor += part.rounds
            consumer.confirm(part, b"%s up to %d" % (name.encode(), cursor))
        consumer.flush()

        # Rows of a round of the stream and an edge's two detectors.
        edges = [np.column_stack([part.shot * MODEL.rounds + part.edge_rounds, part.edges]) for part in whole]
        arrays[f"{name}.edges"] = np.concatenate(edges)
        arrays[f"{name}.predictions"] = [part.observables for part in whole if part.completes_shot]
        arrays |= {f"{name}.user": user, f"{name}.rounds": rounds, f"{name}.cursor": cursor}
    np.savez_compressed(HERE / "streams.npz", **arrays)


with tempfile.TemporaryDirectory() as directory:
    file = Path(directory, "cluster.toml")
    run("seamgrid", "up", "--dir", directory, "--units", 1)
    try:
        run("seamgrid", "user", "limit", "ada", "--streams", 50, "--cluster", file)
        fill(file)
    finally:
        run("seamgrid", "down", "--dir", directory)
    # So that the unfinished shot outlasts a slow test.
    file.write_text(file.read_text().replace("seal_after_s = 60", "seal_after_s = 3600"))
    packing = ("--xz", "--sparse", "--hole-detection=raw", "--exclude=node*.log")
    run("tar", "--create", *packing, "--file", HERE / "cluster.tar.xz", "--directory", directory, ".")
