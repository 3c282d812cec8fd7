"""Runs a job on a new local cluster, and says how busy each kind of thread was, and whether the job held."""

import argparse
import os
import signal
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import holds
from idle_nodes import children
from local_jobs import add_flags, local_jobs

WARM_UP_S = 4


def thread_times(nodes: list[int]) -> Counter[tuple[str, str]]:
    """Nanoseconds, by kind and thread."""
    times: Counter[tuple[str, str]] = Counter()
    for pid in [*nodes, *(child for node in nodes for child in children(node))]:
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                name = "main" if thread.name == str(pid) else (thread / "comm").read_text().strip()
                kind = "etcd" if command.startswith("-") else f"{command} {name.removeprefix('seamgrid-')}"
                times[kind, thread.name] = int((thread / "schedstat").read_text().split()[0])
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=1)
    parser.add_argument("--seconds", type=float, default=20, help="that are measured")
    parser.add_argument("--dead", type=int, default=0, help="nodes that are killed before the job")
    options = parser.parse_args()

    with local_jobs(options) as cluster:
        nodes = [node["pid"] for node in cluster.status()["nodes"]]
        for _ in range(options.dead):
            os.kill(nodes.pop(), signal.SIGKILL)
        job = cluster.submit("--seconds", WARM_UP_S + options.seconds + 1)
        time.sleep(max(0, cluster.await_start(job) + WARM_UP_S - time.time()))
        start, before = time.monotonic(), thread_times(nodes)
        time.sleep(options.seconds)
        seconds, used = time.monotonic() - start, thread_times(nodes) - before
        cluster.run("job", "wait", job, check=False)
        report = cluster.report(job)

    shares = defaultdict(list)
    for (kind, _), nanoseconds in used.items():
        shares[kind].append(nanoseconds / 1e9 / seconds)
    print("cores (busiest thread):", end=" ")
    print(
        *(f"{kind} {sum(of):.2f} ({max(of):.2f})" for kind, of in sorted(shares.items()) if sum(of) > 0.03),
        sep=", ",
    )
    print(
        f"lag {report['lag_ms']['p50']} / {report['lag_ms']['p99']} ms, acknowledgements {report['ack_ms']}"
    )
    holds.show("the job", holds.judge(report, []))


if __name__ == "__main__":
    main()
