"""Runs a job for two hours on a local cluster, beside others that come and go, and under faults.

The run has six equal parts, each with the same faults: in turn a node is killed and started again, a node is
paused, and a generator is killed. The status is 0 if nothing was wrong or missing, and the last part's lag,
CPU, memory and disk are at most 10% above the second's. A part's lag is the median of the job's worst lag in
each second that was sampled, which a fault or two don't move.
"""

import argparse
import contextlib
import os
import signal
import statistics
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

from idle_nodes import children
from local_jobs import LocalJobs, add_flags, local_jobs

PARTS = 6
GROWTH = 1.1
SAMPLE_S = 2
GUEST = """name = "guest"
seconds = 5
streams = [
  { count = 20, distance = 5, p_bulk = 0.003, rounds_per_shot = 15, rate = 500 },
  { distance = 7, p_bulk = 0.003, rounds_per_shot = 21, max_shots = 10_000 },
]
"""


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def strike(cluster: LocalJobs, number: int) -> None:
    node = cluster.status()["nodes"][number % cluster.options.nodes]["pid"]
    if number % 3 == 0:
        os.kill(node, signal.SIGKILL)
        time.sleep(3)
        cluster.start_nodes()
    elif number % 3 == 1:
        family = [node, *children(node)]
        for stop_or_go in (signal.SIGSTOP, signal.SIGCONT):
            for pid in family:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, stop_or_go)
            time.sleep(2)
    else:
        for pid in children(node):
            if "generator" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                os.kill(pid, signal.SIGKILL)


def disturb(cluster: LocalJobs, start: float, part_s: float, faults: int) -> None:
    """Each part strikes the same first nodes, so the others run all along, and would show a leak."""
    guest = cluster.scratch / "guest.toml"
    guest.write_text(GUEST)
    for turn in range(PARTS * faults):
        sleep_until(start + (turn + 0.1) * part_s / faults)
        job = cluster.run("submit", guest).split()[-1]
        strike(cluster, turn % faults % 3)
        cluster.run("job", "wait", job)
        cluster.run("job", "delete", job)


class Sampler:
    def __init__(self, cluster: LocalJobs, job: str) -> None:
        self.cluster = cluster
        self.job = job
        self.ticks: dict[int, int] = {}
        self.sampled_at = time.time()

    def sample(self) -> dict[str, float]:
        status = self.cluster.status()
        before, self.sampled_at = self.sampled_at, time.time()
        ticks = memory = disk = 0
        for node in filter(None, (node["pid"] for node in status["nodes"])):
            with contextlib.suppress(OSError, IndexError):  # It has just been killed.
                for pid in (node, *children(node)):
                    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                    used = int(stat[11]) + int(stat[12])
                    ticks += used - self.ticks.get(pid, 0)
                    self.ticks[pid] = used
                    memory += int(stat[21]) * os.sysconf("SC_PAGE_SIZE")
        for folder, _, files in os.walk(self.cluster.directory):
            for file in files:
                with contextlib.suppress(FileNotFoundError):
                    disk += 512 * Path(folder, file).stat().st_blocks
        cores = ticks / os.sysconf("SC_CLK_TCK") / (self.sampled_at - before)
        figures = {"cores": cores, "memory, MB": memory / 1e6, "disk, MB": disk / 1e6}
        for job in status["jobs"]:
            if job["id"] == self.job and job["now"]:
                figures["lag, ms"] = job["now"]["lag_ms"]
        return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=0.25)
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--faults", type=int, default=6, help="in each part")
    parser.set_defaults(units=3)
    options = parser.parse_args()
    part_s = 60 * options.minutes / PARTS

    samples: dict[str, list[list[float]]] = defaultdict(lambda: [[] for _ in range(PARTS)])
    with local_jobs(options) as cluster:
        job = cluster.submit("--seconds", PARTS * part_s, "--seed", time.time_ns() % 2**31)
        start = cluster.await_start(job)

        def watch() -> None:
            sampler = Sampler(cluster, job)
            while (part := int((time.time() - start) / part_s)) < PARTS:
                for name, value in sampler.sample().items():
                    samples[name][part].append(value)
                time.sleep(SAMPLE_S)

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        disturb(cluster, start, part_s, options.faults)
        watcher.join()
        cluster.run("job", "wait", job)
        report = cluster.report(job)

    print(
        *(f"{key} {report[key]}" for key in ("delivered", "wrong", "missing", "refused", "lag_ms")), sep=", "
    )
    is_level = "lag, ms" in samples
    for name, parts in samples.items():
        medians = [statistics.median(part) for part in parts]
        is_level &= medians[-1] <= GROWTH * medians[1]
        print(
            f"{name:12}", *(f"{median:9.2f}" for median in medians), f"  {medians[-1] / medians[1] - 1:+.0%}"
        )
    return 0 if is_level and not report["wrong"] and not report["missing"] else 1


if __name__ == "__main__":
    sys.exit(main())
