"""Random faults on two of five machines at a time, etcd included, while the catalog is being written."""

import json
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, children, wait_until

ROUNDS = int(os.environ.get("SEAMGRID_CATALOG_FAULTS", "3"))
SEED = int(os.environ.get("SEAMGRID_SEED", "1"))


def flip_bits(directory: Path, rng: random.Random) -> None:
    for path in sorted(directory.rglob("*")):
        if path.is_file() and (size := min(path.stat().st_size, 1 << 16)):
            with path.open("r+b") as file:
                for offset in rng.sample(range(size), min(size, 20)):
                    byte = os.pread(file.fileno(), 1, offset)[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), offset)


def harm(cluster: Cluster, node: int, fault: str, rng: random.Random) -> list[int]:
    """Returns the processes that it paused."""
    pid = cluster.node(node)["pid"]
    if fault == "pause":
        processes = [pid, *children(pid)]
        for process in processes:
            os.kill(process, signal.SIGSTOP)
        return processes
    cluster.kill(node)
    disk = cluster.directory / f"node{node}" / "control"
    old = cluster.directory / f"node{node}-old"
    if not old.exists():
        shutil.copytree(disk, old, ignore=shutil.ignore_patterns("*.tmp"))
    if fault in ("wipe", "old"):
        shutil.rmtree(disk)
    if fault == "old":
        shutil.copytree(old, disk)
    if fault == "flip":
        flip_bits(disk, rng)
    return []


def test_no_acknowledged_write_is_lost(make_cluster: Callable[..., Cluster]) -> None:
    rng = random.Random(SEED)
    cluster = make_cluster(5, "--units", 1)
    written: set[str] = set()

    def write() -> None:
        name = f"user{len(written)}"
        cluster.run("user", "limit", name, "--streams", 7)
        written.add(name)

    for _ in range(ROUNDS):
        faults = {
            node: rng.choice(["kill", "wipe", "old", "flip", "pause"]) for node in rng.sample(range(5), 2)
        }
        paused = [pid for node, fault in faults.items() for pid in harm(cluster, node, fault, rng)]
        write()
        start = time.monotonic()
        cluster.up("--units", 1)
        print(f"{faults}: serving after {time.monotonic() - start:.1f} s")
        write()
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        if rng.random() < 0.3:
            cluster.down()
            cluster.up("--units", 1)
        wait_until(
            lambda: all(n["state"] == "serving" and n["etcd_voter"] for n in cluster.status()["nodes"])
        )
        assert {user["name"] for user in json.loads(cluster.run("user", "list", "--json").stdout)} == written
