"""Takes a job through its life on many local nodes, and gives each step's time and CPU time.

Use it with --replicas, --racks and a tiny --scale, so that it shows what grows with the machines and streams,
and not with the rounds. With --lose, the lead's rack falls silent for so long, and then returns.
"""

import argparse
import os
import signal
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from idle_nodes import children
from local_jobs import LocalJobs, add_flags, local_jobs

STEADY_S = 3


class Steps:
    def __init__(self, cluster: LocalJobs) -> None:
        self.cluster = cluster
        self.nodes = cluster.status()["nodes"]
        self.began, self.before = time.monotonic(), self.cpu_seconds()

    def cpu_seconds(self) -> dict[tuple[str, int], float]:
        times = {("commands", 0): os.times().children_user + os.times().children_system}
        for node in filter(None, (node["pid"] for node in self.nodes)):
            with suppress(OSError, IndexError):
                for pid in (node, *children(node)):
                    verb = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
                    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                    ticks = int(stat[11]) + int(stat[12])
                    times["etcd" if verb.startswith("-") else verb, pid] = ticks / os.sysconf("SC_CLK_TCK")
        return times

    def end(self, name: str) -> None:
        seconds, after = time.monotonic() - self.began, self.cpu_seconds()
        used = defaultdict(list)
        for process, total in after.items():
            used[process[0]].append(total - self.before.get(process, 0))
        kinds = (
            f"{kind} {sum(of):.1f} ({max(of):.1f})" for kind, of in sorted(used.items()) if sum(of) >= 0.1
        )
        print(f"{name} {seconds:.1f} s:", ", ".join(kinds), flush=True)
        self.began, self.before = time.monotonic(), after

    def ask(self, job: str) -> None:
        for words in (["status"], ["job", "list"], ["job", "show", job]):
            self.cluster.run(*words, check=False)
            self.end(" ".join(words[:2]))

    def lose_a_rack(self, job: str, seconds: float) -> None:
        rack = [node["pid"] for node in self.nodes if node["rack"] == self.nodes[0]["rack"]]
        processes = [pid for node in rack for pid in (node, *children(node))]
        try:
            for pid in processes:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(seconds)
            self.end("without a rack")
            self.ask(job)
        finally:
            for pid in processes:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        time.sleep(1)
        self.cluster.start_nodes()
        self.nodes = self.cluster.status()["nodes"]
        self.end("its return")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=0.0003)
    parser.add_argument("--lose", type=float, metavar="SECONDS")
    options = parser.parse_args()

    with local_jobs(options) as cluster:
        print("CPU seconds in all (and of the busiest process)")
        steps = Steps(cluster)
        job = cluster.submit()
        steps.end("submit")
        cluster.await_start(job)
        steps.end("start")
        time.sleep(STEADY_S)
        steps.end("running")
        steps.ask(job)
        if options.lose:
            steps.lose_a_rack(job, options.lose)
        cluster.run("job", "cancel", job)
        steps.end("cancel")
        deadline = time.monotonic() + 120
        while cluster.status()["streams"] and time.monotonic() < deadline:
            time.sleep(1)
        steps.end("deleting")
        cluster.report(job)
        steps.end("fetch")


if __name__ == "__main__":
    main()
