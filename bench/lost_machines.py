"""Times what a local cluster does about lost voters and lost racks.

See voters.md and racks.md in journal/decisions.

voters  Seven nodes lose --count voters, --apart_s apart, until five vote again.
rack    18 nodes in six racks run a job, and lose --count racks. A second job starts.
        With --slow, a machine of another rack is stopped for 40 ms of every 100 from then on.
given   The same nodes start without racks, and are given them while the job runs.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from idle_nodes import children
from stopped_units import PROGRAM

JOB = """name = "{name}"
seconds = {seconds}
[[streams]]
count = {streams}
distance = 3
p_bulk = 0.003
rounds_per_shot = 20
rate = {rate}
"""


class Nodes:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.file = directory / "cluster.toml"
        self.paused: list[int] = []

    def call(self, *words: object) -> str:
        return subprocess.check_output([str(word) for word in (self.program, *words)], text=True)

    def run(self, *words: object) -> str:
        return self.call(*words, "--cluster", self.file)

    def up(self, *flags: object) -> None:
        self.call("up", "--dir", self.directory, "--units", 1, *flags)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", "--timeout_s", 0.5))

    def strike(self, pids: list[int], fault: str) -> None:
        """A pause is like a power loss in that no connection closes."""
        for pid in [member for node in pids for member in (node, *children(node))]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
                self.paused.append(pid) if fault == "pause" else None

    def stutter(self, node: int, seconds: float) -> None:
        for _ in range(round(10 * seconds)):
            with suppress(OSError):
                pids = [node, *children(node)]
                self.paused += set(pids) - set(self.paused)
                for number, wait_s in ((signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.06)):
                    for pid in pids:
                        os.kill(pid, number)
                    time.sleep(wait_s)

    def submit(self, name: str, **settings: object) -> str:
        workload = self.directory / f"{name}.toml"
        workload.write_text(JOB.format(name=name, **settings))
        return self.run("submit", workload).split()[-1]

    def has_shots(self, job: str) -> bool:
        return any(point["shots"] for point in json.loads(self.run("job", "show", job, "--json"))["points"])


@contextmanager
def local_nodes(program: Path) -> Iterator[Nodes]:
    with tempfile.TemporaryDirectory() as scratch:
        nodes = Nodes(program, Path(scratch))
        try:
            yield nodes
        finally:
            for pid in nodes.paused:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)
            nodes.call("down", "--dir", scratch)


def report_when(what: str, start: float, condition: Callable[[], object], limit_s: float = 150) -> None:
    while not condition():
        if time.monotonic() - start > limit_s:
            raise SystemExit(f"{what}: not within {limit_s} s")
        time.sleep(0.3)
    print(f"{what} after {time.monotonic() - start:.1f} s", flush=True)


def lose_voters(nodes: Nodes, options: argparse.Namespace) -> None:
    def voters() -> list[int]:
        return [node["pid"] for node in nodes.status()["nodes"] if node["etcd_voter"]]

    nodes.up("--nodes", max(7, 5 + options.count), "--replicas", 5)
    time.sleep(5)
    for turn, pid in enumerate(voters()[: options.count]):
        time.sleep(options.apart_s if turn else 0)
        nodes.strike([pid], options.fault)
    report_when("five voters again", time.monotonic(), lambda: len(voters()) == 5, 90)


def disturb_job(nodes: Nodes, options: argparse.Namespace) -> None:
    lost = range(3 * options.count if options.what == "rack" else 0)

    def is_spread() -> bool:
        return all(
            not any(node in lost for node in stream["replicas"])
            and len({node // 3 for node in stream["replicas"]}) == min(5, 6 - len(lost) // 3)
            for stream in nodes.status()["streams"]
        )

    def voting_racks() -> int:
        return len({node["id"] // 3 for node in nodes.status()["nodes"] if node["etcd_voter"]})

    nodes.up("--nodes", 18, "--replicas", 5, *["--racks", 6] * (options.what == "rack"))
    nodes.call("down", "--dir", nodes.directory)
    nodes.file.write_text(re.sub(r"(seal_after_s.*)", r"\1\nreplace_after_s = 20", nodes.file.read_text()))
    nodes.up()
    job = nodes.submit("long", seconds=options.seconds, streams=options.streams, rate=options.rate)
    report_when("the job has shots", time.monotonic(), lambda: nodes.has_shots(job))
    time.sleep(5)
    pids = [node["pid"] for node in nodes.status()["nodes"]]
    start = time.monotonic()
    unix_start = time.time()
    print(f"the disturbance is at {unix_start:.3f}")
    if options.slow:
        threading.Thread(target=nodes.stutter, args=(pids[-1], options.seconds - 8), daemon=True).start()
    if options.what == "rack":
        nodes.strike([pids[node] for node in lost], options.fault)
        second = nodes.submit("short", seconds=3, streams=18, rate=options.rate)
    else:
        nodes.up("--racks", 6)
    report_when("the streams are spread", start, is_spread)
    report_when("the voters are too", start, lambda: voting_racks() == min(5, 6 - len(lost) // 3))
    if options.what == "rack":
        nodes.run("job", "wait", second)
        nodes.run("job", "fetch", second, "--out", nodes.directory / "second")
        started = json.loads((nodes.directory / "second" / "report.json").read_text())["started_unix_s"]
        print(f"a new job's clocks started after {started - unix_start:.1f} s")
    nodes.run("job", "wait", job)
    out = options.out or nodes.directory / "out"
    nodes.run("job", "fetch", job, "--out", out)
    report = json.loads((out / "report.json").read_text())
    keys = ("due", "delivered", "refused", "wrong", "lag_ms", "worst_stream_lag_p99_ms")
    print(json.dumps({key: report[key] for key in keys}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["voters", "rack", "given"])
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--fault", choices=["kill", "pause"], default="pause")
    parser.add_argument("--slow", action="store_true")
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--apart_s", type=float, default=0)
    parser.add_argument("--streams", type=int, default=90)
    parser.add_argument("--rate", type=int, default=200)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--out", type=Path, help="for the job's results, which bench/holds.py can judge")
    options = parser.parse_args()
    with local_nodes(options.program) as nodes:
        (lose_voters if options.what == "voters" else disturb_job)(nodes, options)


if __name__ == "__main__":
    main()
