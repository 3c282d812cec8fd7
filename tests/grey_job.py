"""Runs a job on five machines, each with a network of its own, while one is neither well nor dead.

Usage: grey_job.py FAULT DIRECTORY. It needs root, and fails unless the job's streams leave that machine.
"""

import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from faults.hosts import Namespaces, isolate
from faults.machines import Machines, send
from harness import wait_until
from jobs import Job
from sweeping import SMALL, Sweep

GREY, STREAMS, RATE = 2, 10, 500


@contextmanager
def half_cut(cluster: Machines, hosts: Namespaces) -> Iterator[None]:
    """It reaches one other machine, and the well ones are a bare majority."""
    cluster.stop([4])
    hosts.drop([route for other in (0, 3) for route in ((GREY, other), (other, GREY))])
    yield


@contextmanager
def slow_link(cluster: Machines, hosts: Namespaces) -> Iterator[None]:
    queue = ["root", "tbf", "rate", "200kbit", "burst", "4k", "latency", "20ms"]
    subprocess.run([*hosts.launcher(GREY), "tc", "qdisc", "add", "dev", "eth0", *queue], check=True)
    yield


@contextmanager
def slow_cpu(cluster: Machines, hosts: Namespaces) -> Iterator[None]:
    """It never stops for long enough to seem dead."""
    family = cluster.family([GREY])
    ended = threading.Event()

    def stutter() -> None:
        while not ended.wait(0.02):
            send(family, signal.SIGSTOP)
            time.sleep(0.18)
            send(family, signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        wait_until(lambda: cluster.node(GREY)["slow"], 60)
        yield
    finally:
        ended.set()
        thread.join()


FAULTS = {fault.__name__: fault for fault in (half_cut, slow_link, slow_cpu)}


def expect_to_go_on(cluster: Machines, seconds: int) -> None:
    def confirmed() -> list[int]:
        return [stream["confirmed"] for stream in cluster.status()["streams"]]

    goal = max(confirmed()) + seconds * RATE
    wait_until(lambda: min(confirmed()) > goal, 90)


def wait_for_grey_streams(job: Job) -> dict[int, int]:
    """Gives each one's number of generators so far. If slow as the job began, it gets them only later."""
    held: dict[int, int] = {}

    def has_some() -> bool:
        histories = [stream["generators"] for stream in job.fetch()["by_stream"]]
        held.update({stream: len(each) for stream, each in enumerate(histories) if each[-1:] == [GREY]})
        return bool(held)

    wait_until(has_some, 150)
    return held


def main(fault: str, directory: Path) -> None:
    isolate()
    hosts = Namespaces(directory)
    cluster = Machines(directory, hosts, replicas=None, units=1)
    try:
        cluster.start(cluster.members)
        cluster.expect_whole()
        entry = {**SMALL, "distance": 9, "count": STREAMS, "rate": RATE, "stop_s": 10**6}
        job = Job(cluster, Sweep(directory, entry))
        job.wait_for_shots()
        held = wait_for_grey_streams(job)
        with FAULTS[fault](cluster, hosts):
            expect_to_go_on(cluster, 5)
            cluster.run("job", "cancel", job.id)
        report = job.fetch()
    finally:
        cluster.destroy()
    histories = [stream["generators"] for stream in report["by_stream"]]
    assert all(len(histories[stream]) > length for stream, length in held.items()), (held, histories)
    assert [GREY] not in histories, histories
    assert not any(report[key] for key in ("wrong", "missing", "failures"))


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
