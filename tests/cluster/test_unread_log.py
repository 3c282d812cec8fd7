"""A node whose standard error is a pipe that nobody reads."""

import fcntl
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import PROGRAM, Cluster, wait_until


@contextmanager
def unread(*arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Runs the program with a log that is full from the start."""
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
    with subprocess.Popen([PROGRAM, *map(str, arguments)], stderr=writing) as process:
        os.close(writing)
        process.stderr = os.fdopen(reading, "rb")
        try:
            yield process
        finally:
            process.kill()


def test_a_node_serves_outlives_a_peer_and_stops(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--units", 1)
    cluster.kill(0)
    directory = cluster.directory / "node0"
    with unread("node", "--cluster", cluster.file, "--id", 0, "--dir", directory, "--units", 1) as node:
        wait_until(lambda: cluster.node(0)["state"] == "serving")
        cluster.kill(2)
        (tmp_path / "model.dem").write_text("error(0.1) D0 L0\n")
        (tmp_path / "shot.01").write_text("1\n")
        files = ("--dem", tmp_path / "model.dem", "--in", tmp_path / "shot.01", "--in_format", "01")
        assert cluster.run("predict", *files).stdout == "1\n"
        node.send_signal(signal.SIGTERM)
        assert node.wait(120) == 0


def test_a_node_that_fails_ends_but_a_command_waits_for_its_reader(tmp_path: Path) -> None:
    missing = tmp_path / "missing.toml"
    with unread("status", "--cluster", missing) as command:
        with unread("node", "--cluster", missing, "--id", 0, "--dir", tmp_path / "node") as node:
            assert node.wait(120) == 1
        assert command.stderr is not None
        assert b"missing.toml" in command.stderr.read()
        assert command.wait() == 1
