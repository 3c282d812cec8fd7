"""Pauses every etcd of an idle local cluster, and measures what its nodes spend on looking for a quorum.

Connections are counted for the whole network namespace, so give it one of its own.
"""

import argparse
import os
import signal
import time
from pathlib import Path

from idle_nodes import children, cpu_seconds
from local_jobs import add_flags, local_jobs


def accepted_connections() -> int:
    names, values = (
        row.split() for row in Path("/proc/net/snmp").read_text().splitlines() if row.startswith("Tcp:")
    )
    return int(values[names.index("PassiveOpens")])


def measure(what: str, nodes: list[int], seconds: float) -> None:
    cpu, accepted = sum(map(cpu_seconds, nodes)), accepted_connections()
    time.sleep(seconds)
    cpu, accepted = sum(map(cpu_seconds, nodes)) - cpu, accepted_connections() - accepted
    print(f"{what}: {cpu / seconds:.2f} cores, {accepted / seconds:.0f} connections/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=1)
    parser.add_argument("--seconds", type=float, default=20, help="without a quorum")
    options = parser.parse_args()

    with local_jobs(options) as cluster:
        nodes = [node["pid"] for node in cluster.status()["nodes"]]
        family = [child for node in nodes for child in children(node)]
        etcds = [pid for pid in family if "--data-dir" in Path(f"/proc/{pid}/cmdline").read_text()]
        measure("at rest", nodes, 5)
        try:
            for pid in etcds:
                os.kill(pid, signal.SIGSTOP)
            for half in ("first", "second"):
                measure(f"the pause's {half} half", nodes, options.seconds / 2)
        finally:
            for pid in etcds:
                if Path(f"/proc/{pid}").exists():
                    os.kill(pid, signal.SIGCONT)
        woken = time.monotonic()
        while any(node["state"] != "serving" for node in cluster.status()["nodes"]):
            assert time.monotonic() < woken + 120, "the cluster doesn't come back"
            time.sleep(0.5)
        print(f"all serve again after {time.monotonic() - woken:.1f} s")


if __name__ == "__main__":
    main()
