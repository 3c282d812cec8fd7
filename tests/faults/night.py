"""One job runs for hours, through faults and beside jobs that come and go. Its costs must stay level."""

import contextlib
import itertools
import json
import os
import random
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

from faults.hosts import Loopback
from faults.machines import Machines
from faults.scenarios import FAULTS, Scene
from faults.soak import Sample, report, sample_node
from faults.traffic import Stuck, Traffic, expect
from jobs import Job, cpu_seconds
from sweeping import SMALL, Sweep

_SEED = 1
_SAMPLE_EVERY_S, _VISIT_EVERY_S, _FAULT_EVERY_S, _HOLD_S = 10, 30, 150, 8
#: These are measured. Their processes never end, since a restart would hide a leak.
_SPARED = (0, 1)
_ENDING = ("kill:2", "kill-generators:2", "empty-disk:1", "kill-etcd:1", "kill:1", "kill-units:2", "kill:3")
_PASSING = ("pause:1", "stutter:1", "pause:2")

_POINT = {"distance": 5, "p_bulk": 0.003, "p_seam": 0.03}
_RESIDENT: list[dict[str, object]] = [
    {**_POINT, "rounds_per_shot": 15, "count": 20, "rate": 150},
    {**_POINT, "distance": 9, "p_bulk": 0.001, "rounds_per_shot": 0, "count": 4, "rate": 1000},
    {**_POINT, "distance": 11, "p_bulk": 0.001, "rounds_per_shot": 0, "rate": 5000, "substreams": 5},
    {**_POINT, "p_bulk": 0.002, "rounds_per_shot": 300, "rate": 3000, "substreams": 3},
]


def _visit(machines: Machines, number: int) -> list[str]:
    """A short job with new models, a striped stream and a point without a clock. Every fifth is cancelled."""
    point = {**SMALL, "distance": 5, "p_bulk": round(0.001 + number * 1e-6, 7), "user": f"user{number % 20}"}
    sweep = Sweep(
        machines.directory / "visit",
        {**point, "count": 6, "rate": 200, "max_shots": 1200},
        {**point, "rounds_per_shot": 50, "rate": 1000, "substreams": 2, "max_shots": 200},
        {**point, "distance": 3, "max_shots": 20_000},
    )
    job = Job(machines, sweep)
    if is_cancelled := number % 5 == 4:
        job.wait_for_shots()
        machines.run("job", "cancel", job.id)
    machines.run("job", "wait", job.id, check=not is_cancelled)
    shots = sorted(job.shots())
    if not is_cancelled:
        job.fetch()
    machines.run("job", "delete", job.id)
    shutil.rmtree(sweep.workload.parent)
    return [] if is_cancelled or shots == [200, 1200, 20_000] else [f"job {job.id} counted {shots} shots"]


def _inflict(machines: Machines, job: Job, name: str, rng: random.Random) -> None:
    fault = FAULTS[name]
    exposed = [node for node in machines.members if name in _PASSING or node not in _SPARED]
    # None of these faults touches the clients.
    scene = Scene(machines, cast(Traffic, None), sorted(rng.sample(exposed, fault.victims)), rng)
    print(time.strftime("%T"), name, scene.nodes, flush=True)
    with fault.inflict(scene):
        time.sleep(_HOLD_S)
    machines.expect_whole()
    shots = sum(job.shots())
    expect("the job to go on", lambda: sum(job.shots()) > shots or job.show()["state"] == "done")


def _samples(machines: Machines, job: Job, ended: threading.Event) -> Iterator[Sample]:
    used: dict[int, float] = {}
    began = last = time.monotonic()
    while not ended.wait(_SAMPLE_EVERY_S):
        # A fault may take away a process, a file or an answer.
        with contextlib.suppress(OSError, AssertionError, LookupError, TypeError):
            now, using = time.monotonic(), {p: cpu_seconds(p) for p in machines.family(machines.members)}
            cores = sum(seconds - used.get(pid, 0) for pid, seconds in using.items()) / (now - last)
            used, last = using, now
            pace: Any = job.show()["now"]
            sample = {"seconds": now - began, "machine_load": os.getloadavg()[0], "cpu_percent": 100 * cores}
            sample |= {"lag_ms": pace["lag_ms"], "backlog": pace["backlog"]}
            for node in _SPARED:
                sample |= {f"{name}:{node}": value for name, value in sample_node(machines, node).items()}
            yield sample


def _watch(machines: Machines, job: Job, ended: threading.Event) -> list[Sample]:
    """Returns the samples without their circumstances, which only the file has."""
    samples = []
    with (machines.directory / "samples.jsonl").open("w", buffering=1) as log:
        for sample in _samples(machines, job, ended):
            print(json.dumps(sample), file=log)
            del sample["seconds"], sample["machine_load"]
            samples.append(sample)
    return samples


def _send_visitors(machines: Machines, ended: threading.Event) -> list[str]:
    problems = []
    for number in itertools.count():
        next_at = time.monotonic() + _VISIT_EVERY_S
        try:
            problems += _visit(machines, number)
        except AssertionError as failure:
            problems.append(f"visit {number}: {failure}")
            print(time.strftime("%T"), problems[-1], flush=True)
            shutil.rmtree(machines.directory / "visit")
        if ended.wait(next_at - time.monotonic()):
            break
    print(f"{number + 1} jobs came and went")
    return problems


def _suffer_until(machines: Machines, job: Job, deadline: float) -> list[str]:
    rng, problems = random.Random(_SEED), []
    for name in itertools.cycle(rng.sample(_ENDING + _PASSING, len(_ENDING + _PASSING))):
        time.sleep(max(min(_FAULT_EVERY_S - _HOLD_S, deadline - time.monotonic()), 0))
        if time.monotonic() >= deadline:
            break
        try:
            _inflict(machines, job, name, rng)
        except (Stuck, AssertionError) as stuck:
            problems.append(f"service, after {name}: {stuck}")
            print(time.strftime("%T"), problems[-1], flush=True)
    return problems


def night(directory: Path, minutes: float) -> list[str]:
    """Returns what went wrong, and the figures that didn't stay level."""
    os.environ["XDG_CACHE_HOME"] = str(directory / "cache")
    machines, ended = Machines(directory, Loopback(directory), replicas=None, units=1), threading.Event()
    try:
        machines.start(machines.members)
        machines.expect_whole()
        job = Job(machines, Sweep(directory / "resident", *_RESIDENT, seconds=60 * minutes, seed=_SEED))
        with ThreadPoolExecutor() as threads:
            watching = threads.submit(_watch, machines, job, ended)
            visiting = threads.submit(_send_visitors, machines, ended)
            try:
                problems = _suffer_until(machines, job, time.monotonic() + 60 * minutes)
            finally:
                ended.set()
        problems += visiting.result() + report(watching.result(), parts=6, factor=1.1)
        result = job.finish()
        print(
            f"The job: {result['delivered']} rounds, {result['moves']['count']} moves, lag {result['lag_ms']}"
        )
        return problems + [f"the job left {key}" for key in ("missing",) if result[key]]
    finally:
        machines.destroy()
