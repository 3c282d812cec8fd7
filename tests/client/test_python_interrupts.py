"""Ctrl-C at any point inside a producer's or a consumer's calls loses nothing, and repeats nothing."""

import json
import random
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import Any

import numpy as np
import pytest

import seamgrid as sg
from seamgrid.circuits import modular_memory

TIMEOUT = 120
PACKAGE = str(Path(sg.__file__).parent)
ROUNDS, SHOTS = 40, 1500


class Interrupter:
    """Raises `KeyboardInterrupt` within the package: at a seeded line, or when a timer's signal comes."""

    def __init__(self, by_signal: bool) -> None:
        self.count = 0
        self.random = random.Random(1)
        self._by_signal = by_signal
        self._lines_left = 0

    def run(self, work: Callable[[], object]) -> None:
        """Calls `work` again after each interrupt, until it returns."""
        before = signal.signal(signal.SIGALRM, self._on_signal)
        try:
            while not self._finishes(work):
                self.count += 1
        finally:
            sys.settrace(None)
            signal.signal(signal.SIGALRM, lambda *_: None)  # It sets no further timer.
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, before)

    def _finishes(self, work: Callable[[], object]) -> bool:
        if self._by_signal:
            self._set_timer()
        else:
            self._lines_left = self.random.randrange(20)
            sys.settrace(self._on_line)
        try:
            work()
        except KeyboardInterrupt:
            return False
        return True

    def _set_timer(self) -> None:
        signal.setitimer(signal.ITIMER_REAL, self.random.uniform(2e-5, 1e-4))

    def _on_signal(self, _number: int, frame: FrameType | None) -> None:
        while frame and not frame.f_code.co_filename.startswith(PACKAGE):
            frame = frame.f_back
        if frame:
            raise KeyboardInterrupt
        self._set_timer()

    def _on_line(self, frame: FrameType, event: str, _argument: object) -> Any:
        if not frame.f_code.co_filename.startswith(PACKAGE):
            return None
        self._lines_left -= event in ("call", "line")
        if self._lines_left < 0:
            raise KeyboardInterrupt
        return self._on_line


@pytest.mark.parametrize("by_signal", [False, True], ids=["lines", "signals"])
@pytest.mark.parametrize("endless", [False, True], ids=["fixed", "endless"])
def test_an_interrupted_run_equals_an_undisturbed_one(
    cluster_file: Path, endless: bool, by_signal: bool
) -> None:
    circuit = modular_memory(distance=3, rounds=ROUNDS, p_bulk=0.01, p_seam=0.03)
    model = sg.Model.from_stim_circuit(circuit).with_window(core=8, buffer=4)
    events = circuit.compile_detector_sampler(seed=1).sample(SHOTS)
    readout = model.first_detector(ROUNDS - 1)
    cluster, name = sg.Cluster(cluster_file), f"interrupted-{endless}-{by_signal}"
    interrupter = Interrupter(by_signal)
    draw = interrupter.random

    producer = cluster.open_producer(name, model, rounds_per_shot=sg.ENDLESS if endless else None)

    def produce() -> None:
        while (shot := producer.position.shot) < SHOTS:
            start = producer.next_detector
            if start >= readout:
                producer.end_shot(events[shot, start:])
            elif endless or draw.random() < 0.8:
                producer.append(events[shot, start : min(start + draw.randrange(400), readout)])
            else:
                producer.append_shots(events[shot : shot + 2])
        producer.close(TIMEOUT)

    interrupter.run(produce)
    assert producer.acknowledged == SHOTS * ROUNDS
    while_producing = interrupter.count

    read: list[sg.Correction | sg.Predictions] = []
    consumer = cluster.open_consumer(name)

    def tally(parts: list[sg.Correction | sg.Predictions]) -> list[list[int]]:
        rows = []
        for part in parts:
            if isinstance(part, sg.Predictions):
                rows += np.column_stack([part.shots, part.observables])[~part.sealed].tolist()
            elif part.end.round == 0:
                rows.append([part.shot, *part.observables.tolist()])
        return rows

    def consume(until: int) -> None:
        while not read or read[-1].end.shot < until:
            in_bulk = until == SHOTS
            read.append(consumer.read_shots(TIMEOUT) if in_bulk else consumer.read(TIMEOUT))
            consumer.confirm(read[-1], json.dumps(len(read)).encode())

    for until in range(SHOTS // 5, SHOTS + 1, SHOTS // 5):
        interrupter.run(lambda until=until: consume(until))
        if until < SHOTS:  # As after a crash, what the saved cursor doesn't cover is forgotten.
            consumer = cluster.open_consumer(name)
            del read[int(consumer.saved.state or 0) :]

    decoder = sg.Decoder(model)
    assert tally(read) == np.column_stack([np.arange(SHOTS), decoder.decode_batch(events)]).tolist()
    edges: dict[int, list[list[int]]] = {}
    for part in read:
        if isinstance(part, sg.Correction):
            edges.setdefault(part.shot, []).extend(part.edges.tolist())
    del edges[max(edges)]  # It may have ended in bulk.
    assert all(
        of_shot == decoder.decode_to_edges_array(events[shot]).tolist() for shot, of_shot in edges.items()
    )
    least = 50 if by_signal else 1000  # How many signals fit in depends on the machine.
    assert min(while_producing, interrupter.count - while_producing) > least
    cluster.delete_stream(name)
