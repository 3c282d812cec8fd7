"""Locks on NFS and on file systems without any, with a stand-in for flock(2)."""

import errno
import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from harness import PROGRAM, ROOT, Cluster, free_address, seamgrid, wait_until
from sweeping import SMALL, Sweep


@pytest.fixture
def nfs(open_path: Path) -> dict[str, str]:
    library = open_path / "locks.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests" / "shared_locks.c"], check=True)
    return {**os.environ, "LD_PRELOAD": str(library)}


def test_a_left_lock_stops_no_sweep_and_lets_no_second_in(open_path: Path, nfs: dict[str, str]) -> None:
    (open_path / "m.dem").write_text("error(0.1) D0 L0\nerror(0.1) D0\n")
    sweep = Sweep(open_path, {"dem": "m.dem"}, seconds=300)
    sweep.out.mkdir()
    sweep.out.chmod(0o777)
    left = sweep.out / ".sweep-lock"
    left.touch(0o444)
    words = [shutil.copy(PROGRAM, open_path), "sweep", sweep.workload, "--out", sweep.out]
    options: dict[str, Any] = {
        "env": {**nfs, "SEAMGRID_PYTHON": "/bin/true"},
        "user": 65534 if os.geteuid() == 0 else None,  # Root may write to any file.
    }

    def assert_refused() -> None:
        second = subprocess.run([*words, "--seconds", "0.1"], capture_output=True, check=False, **options)
        assert b"another sweep is writing" in second.stderr

    with left.open() as colleague:
        fcntl.flock(colleague, fcntl.LOCK_EX)
        assert_refused()
    with subprocess.Popen(words, **options) as process:
        try:
            wait_until(lambda: process.poll() is not None or sweep.shots())
            assert_refused()
            with left.open() as colleague, pytest.raises(BlockingIOError):
                fcntl.flock(colleague, fcntl.LOCK_EX | fcntl.LOCK_NB)
        finally:
            process.terminate()
    assert process.returncode == 0


@pytest.mark.parametrize("failure", [errno.ENOLCK, errno.ENOSYS])
def test_without_locks_a_sweep_runs_and_keeps_its_models(
    tmp_path: Path, nfs: dict[str, str], failure: int
) -> None:
    python = tmp_path / "python"
    python.write_text(f'#!/bin/sh\necho "$@" >> {tmp_path}/calls\nexec {sys.executable} "$@"\n')
    python.chmod(0o755)
    env = {
        **nfs,
        "LOCKS_ERRNO": str(failure),
        "SEAMGRID_PYTHON": str(python),
        "XDG_CACHE_HOME": str(tmp_path),
    }
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 100})
    assert "can't be locked" in seamgrid("sweep", sweep.workload, "--out", sweep.out, env=env).stderr
    assert sweep.shots() == 100
    seamgrid("sweep", sweep.workload, "--check", env=env)
    assert (tmp_path / "calls").read_text().count("--distance=3") == 1


def test_without_locks_a_node_says_why_it_does_not_start(tmp_path: Path, nfs: dict[str, str]) -> None:
    cluster = Cluster(tmp_path / "cluster")
    env = {**nfs, "LOCKS_ERRNO": str(errno.ENOLCK)}
    try:
        refused = seamgrid("up", "--nodes", 1, "--dir", cluster.directory, env=env, check=False)
    finally:
        cluster.destroy()
    assert (refused.returncode, "has no locks" in refused.stderr) == (1, True), refused.stderr


def test_on_nfs_a_command_waits_for_the_cluster_file(cluster: Cluster, nfs: dict[str, str]) -> None:
    words = [PROGRAM, "machine", "add", "--id", "3", "--address", free_address(), "--cluster", cluster.file]
    with cluster.file.open() as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        with subprocess.Popen(words, env=nfs) as command:
            try:
                wait_until(lambda: len(cluster.status()["nodes"]) == 4)
                with pytest.raises(subprocess.TimeoutExpired):
                    command.wait(2)
                assert "id = 3\n" not in cluster.file.read_text()
                held.close()
                wait_until(lambda: "id = 3\n" in cluster.file.read_text())
            finally:
                command.kill()


def test_on_nfs_another_machine_gets_no_running_nodes_directory(
    cluster: Cluster, nfs: dict[str, str]
) -> None:
    words = ["node", "--cluster", cluster.file, "--id", 0, "--dir", cluster.directory / "node0"]
    assert "another node is using" in seamgrid(*words, env=nfs, check=False).stderr
