"""Machines on one host, each with cores, a network and a disk of its own, and ways to harm them."""

import os
import re
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from local_jobs import ROOT

sys.path.append(str(ROOT / "tests"))
from faults.hosts import Namespaces, isolate
from faults.machines import Machines, send

__all__ = ["Lab", "isolate"]

RACK = 3


class PinnedHosts(Namespaces):
    """Their disks are in memory, since they would otherwise share one."""

    def __init__(self, directory: Path, cores: int) -> None:
        super().__init__(directory)
        self.free_cores = sorted(os.sched_getaffinity(0))
        self._each = cores
        self._cores: dict[int, str] = {}
        self._library = directory / "slow_sync.so"
        source = Path(__file__).with_name("slow_sync.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, source], check=True)

    def add(self, node: int) -> str:
        if len(self.free_cores) < self._each:
            raise SystemExit(f"no {self._each} cores are left for node {node}")
        self._cores[node] = ",".join(str(self.free_cores.pop(0)) for _ in range(self._each))
        address = super().add(node)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=8g,mode=755", "disk", self.disk(node)], check=True
        )
        self._delay_file(node).write_bytes(bytes(4))
        return address

    def launcher(self, node: int) -> list[str]:
        if node == self.CLIENTS:
            return []
        preload = [f"LD_PRELOAD={self._library}", f"SLOW_SYNC={self._delay_file(node)}"]
        return [*super().launcher(node), "taskset", "-c", self._cores[node], "env", *preload]

    def delay_syncs(self, node: int, ms: int) -> None:
        with self._delay_file(node).open("r+b") as file:
            file.write(struct.pack("I", 1000 * ms))

    def set_queues(self, node: int, verb: str, *queue: str) -> None:
        for host, device in ((node, "eth0"), (self.CLIENTS, f"port{node}")):
            subprocess.run(
                [*self.launcher(host), "tc", "qdisc", verb, "dev", device, "root", *queue], check=True
            )

    def _delay_file(self, node: int) -> Path:
        return self.directory / f"sync{node}"


class Lab(Machines):
    """More than five machines stand in racks of three consecutive ids. Each fault returns once it is over."""

    hosts: PinnedHosts

    def __init__(self, directory: Path, size: int, cores: int) -> None:
        hosts = PinnedHosts(directory, cores)
        super().__init__(directory, hosts, replicas=5, size=size, units=max(cores - 1, 1))
        if size > 5:
            text = self.file.read_text()
            self.file.write_text(
                re.sub(r"id = (\d+),", lambda m: f'{m[0]} rack = "r{int(m[1]) // RACK}",', text)
            )

    def stutter(self, nodes: list[int], seconds: float, share: float, period_s: float) -> None:
        """They run for that share of each period."""
        end, listed_at, family = time.monotonic() + seconds, 0.0, []
        while (now := time.monotonic()) < end:
            if now > listed_at + 1:
                family, listed_at = self.family(nodes), now
            send(family, signal.SIGSTOP)
            time.sleep(period_s * (1 - share))
            send(family, signal.SIGCONT)
            time.sleep(min(period_s * share, end - now))

    def pause_for(self, nodes: list[int], seconds: float) -> None:
        self.stutter(nodes, seconds, 0, seconds)

    def kill_for(self, nodes: list[int], seconds: float) -> None:
        send(self.family(nodes), signal.SIGKILL)
        self.stop(nodes)
        time.sleep(seconds)
        self.start(nodes)

    def slow_disk(self, nodes: list[int], seconds: float, ms: int) -> None:
        for node in nodes:
            self.hosts.delay_syncs(node, ms)
        time.sleep(seconds)
        for node in nodes:
            self.hosts.delay_syncs(node, 0)

    def slow_link(self, nodes: list[int], seconds: float, mbit_s: int) -> None:
        for node in nodes:
            self.hosts.set_queues(node, "add", *f"tbf rate {mbit_s}mbit burst 128k latency 20ms".split())
        time.sleep(seconds)
        for node in nodes:
            self.hosts.set_queues(node, "del")

    def cut_for(self, nodes: list[int], seconds: float) -> None:
        others = self.hosts.others(nodes)
        self.hosts.drop([route for a in nodes for b in others for route in ((a, b), (b, a))])
        time.sleep(seconds)
        self.hosts.drop([])

    def flap(self, nodes: list[int], seconds: float) -> None:
        for _ in range(round(seconds / 3)):
            self.cut_for(nodes, 1.5)
            time.sleep(1.4)
