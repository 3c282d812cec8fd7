"""Checks a record of real clients of striped streams, made while they and the nodes fail.

From the repository's root: PYTHONPATH=tests:tests/bugs/labs python tests/faults/striped.py --seed 1
"""

import argparse
import functools
import hashlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import stim

import seamgrid as sg
from seamgrid.circuits import modular_memory

CORE, BUFFER = 10, 5
# By name: the substreams, the rounds of a shot, and the rule.
STREAMS = {
    "endless": (3, sg.ENDLESS, "correlated"),
    "wide": (5, sg.ENDLESS, "ensemble"),
    "shots": (2, 301, "plain"),
}
FAULTS = ("kill_client", "pause_client", "rival", "kill_node", "pause_node", "wipe", "drain", "power")


@functools.cache
def memory(rounds: int) -> stim.Circuit:
    return modular_memory(distance=3, rounds=rounds, p_bulk=0.004, p_seam=0.04)


@functools.cache
def rounds_of_detectors(rounds: int) -> np.ndarray:
    return np.array([min(at[-1], rounds - 1) for at in memory(rounds).get_detector_coordinates().values()])


def length_of(name: str, shot: int) -> int:
    """Endless shots end on either side of their stripes' ends, which are 80 rounds apart."""
    draw = random.Random(f"{name} {shot}")
    return STREAMS[name][1] or 80 * draw.choice((1, 2, 9, 40)) + draw.choice((-9, 0, 1, 4, 5, 6, 7, 23))


def events_of(name: str, shot: int) -> np.ndarray:
    return memory(length_of(name, shot)).compile_detector_sampler(seed=shot).sample(1)[0]


def open_producer(cluster: sg.Cluster, name: str) -> sg.Producer:
    substreams, rounds, rule = STREAMS[name]
    return cluster.open_producer(
        name, memory(9), rounds_per_shot=rounds, core=CORE, buffer=BUFFER, rule=rule, substreams=substreams
    )


def note(**event: object) -> None:
    """One write, so that a kill leaves no half line."""
    os.write(1, (json.dumps({"at": time.monotonic(), **event}) + "\n").encode())


def produce(cluster: sg.Cluster, name: str) -> None:
    began = time.monotonic()
    producer = open_producer(cluster, name)
    note(opened=producer.position.stream_round, began=began)
    while True:
        *pieces, last = np.array_split(
            events := events_of(name, producer.position.shot), len(events) // 900 + 2
        )
        for piece in pieces:
            producer.append(piece)
            note(acknowledged=producer.acknowledged)
            time.sleep(0.005)
        producer.seal() if random.random() < 0.05 else producer.end_shot(last)


def consume(cluster: sg.Cluster, name: str) -> None:
    began = time.monotonic()
    consumer = cluster.open_consumer(name)
    state = consumer.saved.state.decode()
    note(resumed=consumer.saved.position.stream_round, state=state, began=began)
    for part in consumer:
        state = hashlib.sha1(f"{state} {part.end}".encode()).hexdigest()
        rounds = range(part.round, part.round + part.rounds)
        note(
            end=part.end.stream_round,
            shot=part.shot,
            edges=[part.edges[part.edge_rounds == each].tolist() for each in rounds],
            ending=[part.sealed, part.failed, part.completes_shot, part.observables.tolist()],
            state=state,
        )
        consumer.confirm(part, state.encode())
        note(saved=consumer.saved.position.stream_round)
    consumer.flush()


def check_shot(name: str, shot: int, by_round: list[Any], ending: list[Any]) -> str:
    """Returns how it ended."""
    length, events = length_of(name, shot), events_of(name, shot)
    edges = np.array([edge for its in by_round for edge in its], int).reshape(-1, 2)
    sealed, failed, completes, observables = ending
    end = len(by_round)
    assert (failed, sealed) == (False, not completes), (name, shot, ending)
    rounds = rounds_of_detectors(length)
    flipped = np.bincount(edges[edges >= 0], minlength=len(events))[: len(events)] % 2
    assert (flipped == events)[rounds < end].all(), f"{name}: shot {shot}'s syndrome isn't cancelled"
    decoder = decoder_of(length, STREAMS[name][2])
    wanted = decoder.decode_to_edges_array(events).reshape(-1, 2)
    if sealed:  # Its last windows were shorter.
        settled = np.searchsorted(rounds, end - 2 * (CORE + BUFFER))
        edges, wanted = edges[edges[:, 0] < settled], wanted[wanted[:, 0] < settled]
    else:
        assert (end, observables) == (length, decoder.decode(events).tolist()), (name, shot)
    assert edges.tolist() == wanted.tolist(), f"{name}: shot {shot} has other edges than it has unstriped"
    return "sealed shots" if sealed else "whole shots"


@functools.cache
def decoder_of(length: int, rule: str) -> sg.Decoder:
    model = sg.Model.from_stim_circuit(memory(length))
    return sg.Decoder(model.with_window(core=CORE, buffer=BUFFER), rule=rule)


def check(name: str, records: list[list[dict[str, Any]]], closed_at: int) -> Counter[str]:
    """`records` has each client's events."""
    counts: Counter[str] = Counter()
    events = [event for record in records for event in record]
    for opening, promise in (("opened", "acknowledged"), ("resumed", "saved")):
        promised = [(event["at"], event[promise]) for event in events if promise in event]
        for event in (event for event in events if opening in event):
            most = max((until for at, until in promised if at < event["began"]), default=0)
            assert event[opening] >= most, f"{name} {opening} at {event[opening]}, but {most} was {promise}"
            counts[opening] += 1
    assert closed_at >= max(event.get("acknowledged", 0) for event in events), f"{name} has lost rounds"

    by_round: dict[int, tuple[int, Any]] = {}  # Corrections may be grouped in other ways when read again.
    endings: dict[int, list[Any]] = {}
    for record in (record for record in records if record and "resumed" in record[0]):
        position = record[0]["resumed"]
        for part in (event for event in record if "end" in event):
            assert part["end"] - len(part["edges"]) == position, f"{name} has a gap at {position}"
            for edges in part["edges"]:
                counts["rounds read again"] += position in by_round
                said = (part["shot"], edges)
                assert by_round.setdefault(position, said) == said, f"{name} has two answers at {position}"
                position += 1
            if any(part["ending"][:3]):
                assert endings.setdefault(part["shot"], part["ending"]) == part["ending"], (name, part)
    cursors = {(0, ""), *((event["end"], event["state"]) for event in events if "end" in event)}
    for event in (event for event in events if "resumed" in event):
        assert (event["resumed"], event["state"]) in cursors, f"{name} resumed with another state"
    assert sorted(by_round) == list(range(closed_at)), f"{name} wasn't read up to {closed_at}"

    shots = defaultdict(list)
    for shot, edges in map(by_round.__getitem__, range(closed_at)):
        shots[shot].append(edges)
    assert list(shots) == list(range(len(shots))), f"{name} skips a shot"
    counts.update(check_shot(name, shot, edges, endings[shot]) for shot, edges in shots.items())
    return counts + Counter(rounds=closed_at)


def run(options: argparse.Namespace) -> None:
    from operator_lab import TMP, Lab, wait  # noqa: PLC0415 (it makes a folder, which clients don't need)

    lab, draw = Lab(options.nodes, options.settings), random.Random(options.seed)
    paths: dict[str, list[Path]] = defaultdict(list)
    clients: dict[tuple[str, str], subprocess.Popen[bytes]] = {}

    def start(role: str, name: str) -> subprocess.Popen[bytes]:
        paths[name].append(TMP / f"{name}-{len(paths[name])}-{role}.record")
        with paths[name][-1].open("w") as record:
            clients[role, name] = subprocess.Popen(
                [sys.executable, __file__, role, lab.file, name], stdout=record
            )
        lab.commands.append(clients[role, name])
        return clients[role, name]

    def inject(fault: str) -> None:
        node, (end, client) = draw.randrange(options.nodes), draw.choice(list(clients.items()))
        pause_s = draw.choice((0.1, 0.5, 2))
        if fault == "kill_client":
            client.kill()
        elif fault == "pause_client":  # It wakes beside a successor, which may still be opening.
            client.send_signal(signal.SIGSTOP)
            start(*end)
            time.sleep(pause_s + 0.5)
            client.send_signal(signal.SIGCONT)
        elif fault == "rival":
            start(*end)
            start(*end)
        elif fault == "pause_node":
            lab.signal(signal.SIGSTOP, node)
            time.sleep(pause_s)
            lab.signal(signal.SIGCONT, node)
        elif fault == "drain":
            lab.run("machine", "drain", node, seconds=60)
            lab.run("machine", "add", "--id", node, "--address", lab.address(node), seconds=60)
        else:
            nodes = range(options.nodes) if fault == "power" else [node]
            lab.kill(*nodes)
            if fault == "wipe":
                lab.wipe(node)
            time.sleep(pause_s)
            lab.start(*nodes)
            assert lab.serve(180), f"no end of {fault}: {lab.run('status')[1]}"

    with sg.Cluster(lab.file) as cluster:
        for name in STREAMS:
            open_producer(cluster, name)
            start("produce", name)
            start("consume", name)
    counts: Counter[str] = Counter()
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline:
        time.sleep(draw.uniform(0.3, 2))
        inject(fault := draw.choice(options.faults))
        counts[fault] += 1
        for end in [end for end, client in clients.items() if client.poll() is not None]:
            start(*end)
    for client in lab.commands:
        client.kill()
    with sg.Cluster(lab.file) as cluster:
        for name in STREAMS:
            producer = open_producer(cluster, name)
            producer.close(120)
            assert start("consume", name).wait(180) == 0
            records = [list(map(json.loads, path.read_text().splitlines())) for path in paths[name]]
            counts += check(name, records, producer.position.stream_round)
            errors = (event["error"] for record in records for event in record if "error" in event)
            counts.update(errors)
            cluster.delete_stream(name)
    assert wait(lambda: not lab.streams(), 60), lab.streams()
    print(json.dumps(counts, indent=1))


def main() -> None:
    if sys.argv[1:2] in (["produce"], ["consume"]):
        try:
            (produce if sys.argv[1] == "produce" else consume)(sg.Cluster(sys.argv[2]), sys.argv[3])
        except sg.Error as error:
            note(error=f"{sys.argv[1]}: {error}")
            os._exit(1)
        return
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--settings", default="", help="lines for the cluster file")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    run(parser.parse_args())


if __name__ == "__main__":
    main()
