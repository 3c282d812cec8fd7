"""Nodes, each started as `seamgrid node` is on a machine of its own."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path

from faults.hosts import Loopback
from faults.traffic import Stuck, expect
from harness import PROGRAM, Cluster, children, is_running

SIZE = 5
SEAL_AFTER_S = 20


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _is_stopped(pid: int) -> bool:
    try:
        stats = [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:
        return not is_running(pid)
    return all(stat.rpartition(") ")[2][0] in "TZ" for stat in stats)


def pause(pids: list[int]) -> None:
    send(pids, signal.SIGSTOP)
    expect("processes to stop", lambda: all(map(_is_stopped, pids)))


class Machines(Cluster):
    def __init__(
        self,
        directory: Path,
        hosts: Loopback,
        *,
        replicas: int | None,
        size: int = SIZE,
        units: int = 2,
        all_threads: bool = False,
        racks: bool = False,
        job_copies: str | None = None,
        resumes_with_all: bool = False,
    ) -> None:
        """With `racks`, there are `size` racks of two nodes, and each stream has a copy in each."""
        super().__init__(directory)
        self.hosts, self.resumes_with_all = hosts, resumes_with_all
        self.members = list(range(2 * size if racks else size))
        self._racks = size if racks else None
        replicas = replicas or self._racks
        self._units = units
        self._all_threads = all_threads
        self._processes: dict[int, subprocess.Popen[bytes]] = {}  # Those that should be running.
        keys = [
            f'id = {n}, address = "{hosts.add(n)}"' + f', rack = "r{n % size}"' * racks for n in self.members
        ]
        nodes = ", ".join(f"{{ {each} }}" for each in keys)
        lines = ["version = 1", 'name = "faults"', f"nodes = [{nodes}]"]
        lines += ['credentials = "credentials"'] * hosts.needs_credentials
        lines += [f"replicas = {replicas}"] * bool(replicas)
        lines += [f'job_copies = "{job_copies}"'] * bool(job_copies)
        lines += ['resume = "all"'] * resumes_with_all
        self.file.write_text("\n".join([*lines, "[limits]", f"seal_after_s = {SEAL_AFTER_S}", ""]))
        if hosts.needs_credentials:
            self.run("credentials")

    def draw_victims(self, count: int, rng: random.Random) -> list[int]:
        """So many nodes, or the nodes of so many racks."""
        if not self._racks:
            return sorted(rng.sample(self.members, count))
        racks = rng.sample(range(self._racks), count)
        return [node for node in self.members if node % self._racks in racks]

    def data(self, node: int) -> Path:
        return self.hosts.disk(node) / "data"

    def start(self, nodes: Iterable[int], cluster_file: Path | None = None) -> None:
        for node in nodes:
            flags = [
                "--cluster",
                cluster_file or self.file,
                "--id",
                node,
                "--dir",
                self.data(node),
                "--units",
                self._units,
                *["--all_threads"] * self._all_threads,
            ]
            command = [str(word) for word in (*self.hosts.launcher(node), PROGRAM, "node", *flags)]
            with (self.directory / f"node{node}.log").open("ab") as log:
                self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self, nodes: Iterable[int], number: signal.Signals = signal.SIGKILL) -> None:
        """Signals only the nodes, whose children must end by themselves."""
        nodes = list(nodes)
        family = self.family(nodes)
        stopping = [self._processes.pop(node) for node in nodes]
        send((process.pid for process in stopping), number)
        expect("the nodes to end", lambda: all(process.poll() is not None for process in stopping))
        expect("the nodes' children to end", lambda: not any(map(is_running, family)))

    def change(self, *verb: object, arriving: int | None = None) -> None:
        """Runs `seamgrid machine`, and starts the node that it waits for."""
        flags = [] if arriving is None else ["--id", arriving, "--address", self.hosts.add(arriving)]
        words = [PROGRAM, "machine", *verb, *flags, "--timeout_s", 120, "--cluster", self.file]
        with subprocess.Popen(
            list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        ) as command:
            if arriving is not None:
                certificate = self.directory / "credentials" / f"node{arriving}.pem"
                expect("the new cluster file", lambda: f"id = {arriving}\n" in self.file.read_text())
                expect("its certificate", lambda: certificate.exists() or not self.hosts.needs_credentials)
                self.start([arriving])
                self.members.append(arriving)
            said = command.communicate()[0].decode()
        if command.returncode != 0:
            raise Stuck(f"machine {verb} failed: {said}")

    def family(self, nodes: Iterable[int], command: bytes = b"") -> list[int]:
        """The nodes' processes and their children, or those with an argument that starts with `command`."""
        found = []
        for parent in (self._processes[node].pid for node in nodes):
            with contextlib.suppress(OSError):
                for pid in (parent, *children(parent)):
                    words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
                    found += [pid] * any(word.startswith(command) for word in words)
        return found

    def expect_all_threads(self) -> None:
        def has_them(node: int) -> bool:
            names = set()
            for file in Path(f"/proc/{self._processes[node].pid}/task").glob("*/comm"):
                with contextlib.suppress(OSError):
                    names.add(file.read_text().strip())
            return {"seamgrid-pool", "seamgrid-socket"} <= names

        expect(
            "every node to have threads for sockets and its pool", lambda: all(map(has_them, self.members))
        )

    def expect_whole(self) -> None:
        def is_whole() -> bool:
            for node, process in self._processes.items():
                if process.poll() is not None:
                    raise Stuck(f"node {node} ended by itself, with status {process.returncode}")
            nodes = self.status()["nodes"]
            voters = sum(bool(n["etcd_voter"]) for n in nodes if n["state"] == "serving")
            return voters == (self._racks or len(nodes)) and all(
                n["state"] == "serving" and n["safe_to_stop"] for n in nodes
            )

        expect("every node to serve, vote and be safe to stop", is_whole)

    def destroy(self) -> None:
        send(self.family(self._processes), signal.SIGKILL)
        self.stop(self._processes)
        for disk in self.directory.glob("disk*/*/"):
            shutil.rmtree(disk)
