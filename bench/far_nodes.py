"""Runs a job on five nodes that are some milliseconds apart, and prints its lag and what that costs.

    sudo bench/far_nodes.py --workload cell.toml --scale 0.5 --dead 2 --stall_ms 30

Each node has a network namespace, and a share of the cores. A stall stops one live machine after another,
with its network. Wake-ups, packets and cores are a live machine's mean.
"""

import argparse
import fcntl
import json
import mmap
import os
import random
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from cell_cost import thread_usage
from link_dips import BARE_TUNNEL, TUNSETIFF
from local_jobs import ROOT

sys.path.append(str(ROOT / "tests"))
from faults.hosts import Namespaces, isolate
from faults.machines import SIZE, Machines, send

#: Left out of the costs, and free of stalls, at each end of the run.
MARGIN_S = 2


def compiled(source: str, directory: Path, *flags: str) -> Path:
    built = directory / Path(source).stem
    subprocess.run(["cc", "-O2", *flags, "-o", built, Path(__file__).with_name(source)], check=True)
    return built


def ip(*words: object) -> None:
    subprocess.run(["ip", *map(str, words)], check=True)


class FarHosts(Namespaces):
    """They are joined by `slow_switch.c`, since not every kernel can delay packets."""

    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        super().__init__(directory)
        ip("link", "delete", "switch")
        self.options = options
        self.tunnels: dict[int, int] = {}
        self._add_tunnel(self.CLIENTS)
        (directory / "sync").write_bytes(struct.pack("I", options.sync_us))
        self._library = compiled("slow_sync.c", directory, "-shared", "-fPIC")
        (directory / "stalls").write_bytes(bytes(256))
        with (directory / "stalls").open("r+b") as file:
            self.stalls = mmap.mmap(file.fileno(), 0)

    def _add_tunnel(self, host: int) -> None:
        name, inside = f"far{host}", [] if host == self.CLIENTS else ["-netns", f"host{host}"]
        self.tunnels[host] = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.tunnels[host], TUNSETIFF, struct.pack("16sH22x", name.encode(), BARE_TUNNEL))
        if inside:
            ip("link", "set", name, "netns", f"host{host}")
        ip(*inside, "address", "add", f"{self._ip(host)}/24", "dev", name)
        ip(*inside, "link", "set", name, "up", "mtu", self.options.mtu)
        ip(*inside, "link", "set", "lo", "up")

    def add(self, node: int) -> str:
        ip("netns", "add", f"host{node}")
        self._add_tunnel(node)
        self.disk(node).mkdir()
        if self.options.sync_us:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "disk", self.disk(node)], check=True)
        return f"{self._ip(node)}:7400"

    def launcher(self, node: int) -> list[str]:
        cores = sorted(os.sched_getaffinity(0))
        each = len(cores) // SIZE
        own = cores[node * each :][:each] or cores
        preload = [f"LD_PRELOAD={self._library}", f"SLOW_SYNC={self.directory / 'sync'}"]
        return [*super().launcher(node), "taskset", "-c", ",".join(map(str, own)), "env", *preload]

    def start_switch(self) -> subprocess.Popen[bytes]:
        ports = [f"{host}:{tunnel}" for host, tunnel in self.tunnels.items()]
        words = [compiled("slow_switch.c", self.directory), self.options.round_trip_us // 2]
        command = ["nice", "-n", -10, *words, self.directory / "stalls", *ports]
        return subprocess.Popen(list(map(str, command)), pass_fds=list(self.tunnels.values()))


def usage(lab: Machines, live: list[int]) -> Counter[tuple[str, str]]:
    nodes = [lab.family([node])[0] for node in live]
    used = thread_usage(nodes)
    for pid in nodes:
        line = next(line for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines() if "far" in line)
        used["sent", "kB"] += int(line.split()[9]) // 1000
        used["sent", "packets"] += int(line.split()[10])
    return used


def stall_until(end: float, lab: Machines, hosts: FarHosts, live: list[int]) -> None:
    options, families = hosts.options, {node: lab.family([node]) for node in live}
    while options.stall_ms and time.monotonic() + options.stall_every_s < end:
        time.sleep(options.stall_every_s)
        node = random.choice(live)
        hosts.stalls[node] = 1
        send(families[node], signal.SIGSTOP)
        time.sleep(options.stall_ms / 1e3)
        send(families[node], signal.SIGCONT)
        hosts.stalls[node] = 0
    time.sleep(max(0, end - time.monotonic()))


def print_lags(report: Any) -> None:
    for name in ("generator_delay", "ack", "lag"):
        print(name, "/".join(f"{report[f'{name}_ms'][key]:.1f}" for key in ("p50", "p99", "max")), end="  ")
    print(
        f"worst stream {report['worst_stream_lag_p99_ms']:.0f}",
        f"bad {report['wrong'] + report['missing']} refused {report['refused']}",
    )


def measure(lab: Machines, hosts: FarHosts, options: argparse.Namespace) -> None:
    lab.start(lab.members)
    lab.expect_whole()
    live = lab.members[: SIZE - options.dead]
    lab.stop(lab.members[len(live) :])
    flags = ["--scale", options.scale, "--seconds", options.seconds, "--seed", random.randrange(10**9)]
    job = lab.run("submit", options.workload, *flags).stdout.split()[-1]
    while not (age := json.loads(lab.run("job", "list", "--json").stdout)[0]["seconds"]):
        time.sleep(0.2)
    end = time.monotonic() - age + options.seconds - MARGIN_S
    time.sleep(max(0, MARGIN_S - age))
    start, before = time.monotonic(), usage(lab, live)
    stall_until(end, lab, hosts, live)
    used, span = usage(lab, live) - before, (time.monotonic() - start) * len(live)
    lab.run("job", "wait", job, check=False)
    out = options.out or lab.directory / "out"
    lab.run("job", "fetch", job, "--out", out)
    for unit, scale, digits in (("ns", 1e-9, 3), ("wake-ups", 1, 0)):
        rates = {kind: count * scale / span for (kind, what), count in sorted(used.items()) if what == unit}
        total = sum(rates.values())
        shown = (f"{kind} {rate:.{digits}f}" for kind, rate in rates.items() if rate > total / 200)
        print("cores" if unit == "ns" else unit, f"{total:.{digits}f}:", *shown)
    print(f"sent {used['sent', 'packets'] / span:.0f} packets/s, {used['sent', 'kB'] / span / 1e3:.1f} MB/s")
    print_lags(json.loads((out / "report.json").read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workload", type=Path, default=ROOT / "bench/workloads/night.toml")
    parser.add_argument("--scale", type=float, default=1, help="of the clocks")
    parser.add_argument("--seconds", type=float, default=14)
    parser.add_argument("--units", type=int, default=5)
    parser.add_argument("--round_trip_us", type=int, default=2500)
    parser.add_argument("--mtu", type=int, default=60000)
    parser.add_argument("--sync_us", type=int, default=300, help="of disks in memory; 0 for the real disk")
    parser.add_argument("--dead", type=int, default=0, choices=range(3))
    parser.add_argument("--stall_ms", type=float, default=0)
    parser.add_argument("--stall_every_s", type=float, default=0.5)
    parser.add_argument("--job_copies")
    parser.add_argument("--out", type=Path, help="a new folder for the report and the logs")
    options = parser.parse_args()
    isolate()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        Path(scratch).chmod(0o755)  # Nodes that root starts run as another user.
        hosts = FarHosts(Path(scratch), options)
        lab = Machines(
            Path(scratch), hosts, replicas=SIZE, units=options.units, job_copies=options.job_copies
        )
        switch = hosts.start_switch()
        try:
            measure(lab, hosts, options)
        finally:
            for node in lab.members if options.out else ():
                logs = [lab.directory / f"node{node}.log", *lab.data(node).glob("jobs/generator.log")]
                options.out.mkdir(exist_ok=True)
                (options.out / f"node{node}.log").write_text("".join(log.read_text() for log in logs))
            lab.destroy()
            switch.kill()


if __name__ == "__main__":
    main()
