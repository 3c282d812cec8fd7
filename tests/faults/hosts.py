"""Where the nodes run: on loopback, or each with a network and a disk of its own."""

import os
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from harness import free_address

_ISOLATED = "SEAMGRID_FAULTS_ISOLATED"


def _run(*command: object, stdin: str = "") -> None:
    subprocess.run([str(word) for word in command], input=stdin, text=True, check=True)


def isolate() -> None:
    """Starts this program again in new namespaces, whose processes, links and mounts all end with it."""
    if _ISOLATED not in os.environ:
        os.environ[_ISOLATED] = "1"
        flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        # The shell is the namespace's first process, and reaps the children of killed nodes.
        os.execvp("unshare", ["unshare", *flags, "bash", "-c", '"$@"; exit', "faults", *sys.orig_argv])


class Loopback:
    """Needs no privileges."""

    needs_credentials = False

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def add(self, node: int) -> str:
        """Makes a host, and returns its node's address."""
        self.disk(node).mkdir()
        return free_address()

    def disk(self, node: int) -> Path:
        return self.directory / f"disk{node}"

    def launcher(self, node: int) -> list[str]:
        return []


class Namespaces(Loopback):
    """Hosts on one bridge, which the clients reach too. Needs root, and `isolate`."""

    needs_credentials = True
    CLIENTS = 200  #: Their number as a host.

    def __init__(self, directory: Path) -> None:
        assert _ISOLATED in os.environ
        super().__init__(directory)
        self._hosts = [self.CLIENTS]
        Path("/run/netns").mkdir(exist_ok=True)
        _run("mount", "-t", "tmpfs", "netns", "/run/netns")
        links = f"link add name switch type bridge\naddress add {self._ip(self.CLIENTS)}/24 dev switch\n"
        _run("ip", "-batch", "-", stdin=f"{links}link set switch up\nlink set lo up\n")

    def add(self, node: int) -> str:
        self._hosts.append(node)
        _run("ip", "netns", "add", f"host{node}")
        _run(
            "ip", "link", "add", "name", f"port{node}", "type", "veth", "peer", "eth0", "netns", f"host{node}"
        )
        _run("ip", "link", "set", f"port{node}", "master", "switch", "up")
        inside = f"address add {self._ip(node)}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        _run("ip", "-netns", f"host{node}", "-batch", "-", stdin=inside)
        image = self.disk(node).with_suffix(".img")
        self.disk(node).mkdir()
        _run("truncate", "--size=4G", image)
        _run("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init", image)
        _run("mount", "-o", "loop,noinit_itable", image, self.disk(node))
        image.unlink()
        return f"{self._ip(node)}:7400"

    def launcher(self, node: int) -> list[str]:
        return [] if node == self.CLIENTS else ["nsenter", f"--net=/run/netns/host{node}"]

    def others(self, hosts: Iterable[int]) -> list[int]:
        return sorted(set(self._hosts) - set(hosts))

    def drop(self, routes: Iterable[tuple[int, int]]) -> None:
        """Silently loses all that each first host sends to the second, and nothing else."""
        lost = list(routes)
        for host in self._hosts:
            rules = "".join(f"ip saddr {self._ip(source)} drop; " for source, to in lost if to == host)
            table = f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
            _run(*self.launcher(host), "nft", "-f", "-", stdin=f"flush ruleset\n{table}\n")

    @staticmethod
    def _ip(host: int) -> str:
        return f"10.99.0.{host + 1}"
