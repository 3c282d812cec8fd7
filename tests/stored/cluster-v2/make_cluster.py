"""Writes cluster-vN, a release's stopped cluster with what its streams and jobs mean, and sweep-vN.

Run it with that release's Python and `seamgrid` program, and give it the release's number, N.
Only some releases' sweeps and fetches were kept.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import stim

import seamgrid
from seamgrid.circuits import modular_memory

HERE = Path(__file__).resolve().parents[1] / f"cluster-v{sys.argv[1]}"
SWEEP = HERE.with_name(f"sweep-v{sys.argv[1]}")
CIRCUIT = modular_memory(distance=3, rounds=200, p_bulk=0.003)
SHOTS = CIRCUIT.compile_detector_sampler(seed=1).sample(6)
MODEL = seamgrid.Model.from_stim_circuit(CIRCUIT)
assert 0 < 3 * MODEL.core < MODEL.rounds
# The user, the rule, the rounds that are appended, and the round that the cursor has passed.
STREAMS = {
    "closed": ("ada", "plain", 1200, 0),
    "between-shots": ("ada", "correlated", 800, 400),
    "in-mid-shot": ("default", "accurate", 930, 450),
    "empty": ("default", "correlated", 0, 0),
}
WORKLOAD = """name = "stored"
seed = 1

[[streams]]
distance = 3
p_bulk = 0.003
rounds_per_shot = 10
max_shots = {shots}
{clock}

[[streams]]
circuit = "memory.stim"
max_shots = {shots}
"""


def run(*words: object) -> str:
    return subprocess.run(
        ["seamgrid", *map(str, words)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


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


def submit_jobs(*where: object) -> None:
    """Both have one workload, so the finished job's counts are those that the running one must end with."""

    def points(job: str) -> dict[str, list[int]]:
        shown = json.loads(run("job", "show", job, "--json", *where))
        return {point["strong_id"]: [point["shots"], point["errors"]] for point in shown["points"]}

    Path("job.toml").write_text(WORKLOAD.format(shots=2000, clock="rate = 1000\ncount = 2"))
    finished = run("submit", "job.toml", *where).split()[-1]
    run("job", "wait", finished, *where)
    running = run("submit", "job.toml", *where).split()[-1]
    while min(shots for shots, _ in points(running).values()) == 0:
        time.sleep(0.1)
    assert points(running) != points(finished)
    for name, job in ("finished", finished), ("running", running):
        run("job", "fetch", job, "--out", f"{SWEEP}-fetched/{name}", *where)
    jobs = {"finished": finished, "running": running, "points": points(finished)}
    (HERE / "jobs.json").write_text(json.dumps(jobs, indent=1) + "\n")


with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as directory:
    os.chdir(scratch)
    memory = stim.Circuit.generated(
        "repetition_code:memory",
        distance=3,
        rounds=9,
        after_reset_flip_probability=0.1,
        before_round_data_depolarization=0.1,
    )
    HERE.mkdir(exist_ok=True)
    SWEEP.mkdir()
    for folder in (Path(), SWEEP):
        memory.to_file(folder / "memory.stim")
    Path("sweep.toml").write_text(WORKLOAD.format(shots=500, clock="gaps = true"))
    run("sweep", "sweep.toml", "--out", SWEEP, "--save_failures", 3)

    file = Path(directory, "cluster.toml")
    run("up", "--dir", directory, "--units", 1)
    try:
        run("user", "limit", "ada", "--streams", 50, "--weight", 2, "--cluster", file)
        fill(file)
        submit_jobs("--cluster", file)
    finally:
        run("down", "--dir", directory)
    # So that the unfinished shot outlasts a slow test.
    file.write_text(file.read_text().replace("seal_after_s = 60", "seal_after_s = 3600"))
    packing = ("--xz", "--sparse", "--hole-detection=raw", "--exclude=node*.log")
    tar = ["tar", "--create", *packing, "--file", HERE / "cluster.tar.xz", "--directory", directory, "."]
    subprocess.run(tar, check=True)
    for plot in HERE.parent.glob("sweep-*/**/*.p[nd][gf]"):
        plot.unlink()
