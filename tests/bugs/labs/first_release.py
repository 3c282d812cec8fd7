"""Three running nodes of e471366, which $FIRST_RELEASE has built."""

import atexit
import os
import subprocess
import textwrap
from pathlib import Path

from common import TMP
from harness import Cluster

OLD = Path(os.environ["FIRST_RELEASE"]) / ".venv" / "bin"
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
TMP.chmod(0o755)  # A node that root starts becomes another user.
cluster = Cluster(TMP / "cluster")


def old(*words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([OLD / "seamgrid", *map(str, words)], capture_output=True, text=True, timeout=200)
    assert done.returncode == 0 or not check, done.stderr
    return done


def python(program: Path | str, text: str) -> None:
    subprocess.run([program, "-c", textwrap.dedent(text)], cwd=cluster.directory, check=True, timeout=120)


def start(program: Path, node: int) -> subprocess.Popen[bytes]:
    """Unlike `up`, it doesn't wait for the node to serve."""
    where = ["--cluster", cluster.file, "--id", node, "--dir", cluster.directory / f"node{node}"]
    process = subprocess.Popen([program, "node", *map(str, where), "--units", "1"])
    atexit.register(process.kill)
    return process


def stop(*processes: subprocess.Popen[bytes]) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait(60)


def stop_old() -> None:
    old("down", "--dir", cluster.directory)


atexit.register(cluster.destroy)
old("up", "--dir", cluster.directory, "--units", 1)
