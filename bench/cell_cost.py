"""Runs a workload as a job on local nodes, and prints the cores that each kind of thread takes of a machine.

bench/cell_cost.py --tls --replicas 5 --units 3 --workload cell.toml
"""

import argparse
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from idle_nodes import children
from local_jobs import add_flags, local_jobs

LEAST_SHOWN = 0.01


def thread_usage(nodes: list[int]) -> Counter[tuple[str, str]]:
    """The "ns" and "wake-ups" of each kind of process, and of the threads of nodes and generators."""
    used: Counter[tuple[str, str]] = Counter()
    for node in nodes:
        for pid in [node, *children(node)]:
            verb = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
            for task in Path(f"/proc/{pid}/task").iterdir():
                with suppress(OSError):  # A thread may end at any time.
                    name = (task / "comm").read_text().strip().removeprefix("seamgrid-")
                    name = "loop" if task.name == str(pid) else name
                    kind = {"node": f"node.{name}", "generator": f"gen.{name}", "unit": "units"}.get(
                        verb, "etcd"
                    )
                    used[kind, "ns"] += int((task / "schedstat").read_text().split()[0])
                    status = (task / "status").read_text()
                    used[kind, "wake-ups"] += int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return used


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=1)
    parser.add_argument("--warm_s", type=float, default=10, help="that aren't counted")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--thin", action="store_true", help='sets job_copies = "majority"')
    options = parser.parse_args()
    with local_jobs(options) as cluster:
        if options.thin:
            cluster.run("down")
            file = cluster.directory / "cluster.toml"
            file.write_text('job_copies = "majority"\n' + file.read_text())
            cluster.start_nodes()
        nodes = [node["pid"] for node in cluster.status()["nodes"]]
        job = cluster.submit()
        time.sleep(max(0, cluster.await_start(job) + options.warm_s - time.time()))
        start, before = time.monotonic(), thread_usage(nodes)
        time.sleep(options.seconds)
        span, used = time.monotonic() - start, thread_usage(nodes) - before
        cluster.run("job", "cancel", job)
        cluster.run("job", "wait", job, check=False)
        report = cluster.report(job)
    cores = {kind: ns / 1e9 / span / len(nodes) for (kind, unit), ns in sorted(used.items()) if unit == "ns"}
    total = sum(each for kind, each in cores.items() if kind.startswith(("node.", "gen.")))
    lag, ack = report["lag_ms"], report["ack_ms"]
    print(
        f"{total:.3f} cores for nodes and generators:",
        *(f"{kind} {each:.3f}" for kind, each in cores.items() if each >= LEAST_SHOWN),
        f"| ms: ack {ack['p50']:.1f} lag {lag['p50']:.1f}/{lag['p99']:.0f}",
        f"worst {report['worst_stream_lag_p99_ms']:.0f}",
        f"| bad {report['wrong'] + report['missing']} refused {report['refused']}",
    )


if __name__ == "__main__":
    main()
