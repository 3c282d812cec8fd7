"""Runs the built program, and local clusters of it."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

TESTS = Path(__file__).resolve().parent
ROOT = TESTS.parent
PROGRAM = Path(os.environ.get("SEAMGRID_PROGRAM", ROOT / "build" / "seamgrid"))
# Each variable may name a built checkout of that release, in place of the one that scripts/build makes.
RELEASES = {
    "e471366": "FIRST_RELEASE",
    "f6cc9c6": "SECOND_RELEASE",
    "843e18f": "THIRD_RELEASE",
    "c689fd7a": "FOURTH_RELEASE",
    "c5f07634": "FIFTH_RELEASE",
}


def release_folder(commit: str) -> Path:
    return Path(os.environ.get(RELEASES[commit], ROOT / "build-releases" / commit))


def release(commit: str) -> Path:
    """An earlier release's checkout, with its build/ and .venv/."""
    checkout = release_folder(commit)
    assert (checkout / "build" / "seamgrid").exists(), f"run scripts/build-release {commit}"
    return checkout


def seamgrid(
    *arguments: object, check: bool = True, stdin: str = "", **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs one command, and fails the test if it fails, unless `check` is false."""
    command = [str(word) for word in (PROGRAM, *arguments)]
    result = subprocess.run(
        command, input=stdin, capture_output=True, text=True, timeout=600, check=False, **options
    )
    assert result.returncode == 0 or not check, f"{command} gave {result.returncode}: {result.stderr}"
    return result


def wait_until(condition: Callable[[], object], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"still false after {timeout_s} s"
        time.sleep(0.1)


def free_address() -> str:
    """Five free ports in a row, on a loopback address of their own. The last is free for the page too."""
    host = ".".join(map(str, [127, *random.choices(range(1, 255), k=3)]))
    while True:
        with ExitStack() as held:
            first = random.randrange(10000, 32000, 5)
            try:
                for port in range(first, first + 5):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return f"{host}:{first}"


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes() != b""
    except OSError:
        return False


def _of_each_thread(pid: int, name: str) -> Iterator[str]:
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(FileNotFoundError, ProcessLookupError):  # It may end at any time.
                yield Path(f"/proc/{pid}/task/{thread}/{name}").read_text()


def _is_in_state(pid: int, states: str) -> bool:
    return all(stat.rpartition(") ")[2][0] in states for stat in _of_each_thread(pid, "stat"))


def children(pid: int) -> list[int]:
    return [int(child) for listing in _of_each_thread(pid, "children") for child in listing.split()]


def kill(pid: int) -> None:
    """Returns once no thread of the process, or of the children that die with it, can touch a file."""
    family = [pid, *children(pid)]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(_is_in_state(member, "ZX") for member in family))


@contextmanager
def paused(pid: int) -> Iterator[None]:
    """Enters once every thread has stopped, so that the process's files stand still."""
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: _is_in_state(pid, "TZX"))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


class Cluster:
    """A local cluster. Its nodes are numbered from 0."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.file = directory / "cluster.toml"

    def up(self, *flags: object) -> None:
        """Starts the nodes that aren't running, with two units each unless told otherwise."""
        seamgrid("up", "--dir", self.directory, *flags, *([] if "--units" in flags else ["--units", 2]))

    def down(self) -> None:
        seamgrid("down", "--dir", self.directory)

    def seal_after(self, seconds: int) -> None:
        """Restarts the nodes, to seal a silent producer's shot so soon."""
        self.down()
        self.file.write_text(re.sub(r"seal_after_s = .*", f"seal_after_s = {seconds}", self.file.read_text()))
        self.up()

    def destroy(self) -> None:
        """Stops the nodes and frees their disk space. Their logs stay."""
        seamgrid("down", "--dir", self.directory, check=False)
        for data_dir in self.directory.glob("node*/"):
            shutil.rmtree(data_dir)

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a command that takes `--cluster`."""
        return seamgrid(*arguments, "--cluster", self.file, check=check)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", "--timeout_s", 3, check=False).stdout)

    def node(self, node_id: int) -> Any:
        return next(node for node in self.status()["nodes"] if node["id"] == node_id)

    def kill(self, node_id: int) -> None:
        kill(self.node(node_id)["pid"])


class ReleasesCluster(Cluster):
    """A local cluster that an earlier release has started."""

    def __init__(self, directory: Path, commit: str) -> None:
        super().__init__(directory)
        self.program = release(commit) / "build" / "seamgrid"
        self.python = release(commit) / ".venv" / "bin" / "python"

    def old_up(self, *flags: object) -> None:
        words = [self.program, "up", "--dir", self.directory, "--units", 1, *flags]
        subprocess.run(list(map(str, words)), check=True, timeout=600)

    def old_run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        words = list(map(str, [self.program, *arguments, "--cluster", self.file]))
        return subprocess.run(words, capture_output=True, text=True, timeout=600, check=check)

    def upgrade(self) -> None:
        """All nodes at once, as from a release before 0.4.0."""
        self.down()
        self.up("--units", 1)
        wait_until(lambda: self.status()["cluster_version"] == 6)


MakeReleasesCluster = Callable[..., ReleasesCluster]


def bring_in(cluster: Cluster, node: int, *verb: object) -> None:
    """Runs `machine add` or `machine replace`, and starts the new node while that waits."""
    words = [PROGRAM, "machine", *verb, "--id", node, "--address", free_address(), "--cluster", cluster.file]
    with subprocess.Popen([str(word) for word in words]) as command:
        try:
            wait_until(lambda: f"id = {node}\n" in cluster.file.read_text())
            cluster.up("--only", node)
            assert command.wait(timeout=300) == 0
        finally:
            command.kill()
