"""Streams and models come and go for a long time, and what the nodes hold must stay level."""

import json
import os
import random
import shutil
import signal
import statistics
import time
import tomllib
import urllib.request
from pathlib import Path

from harness import Cluster, children
from jobs import generators_of
from sweeping import SMALL, Sweep

Sample = dict[str, float]

_MIB = 2**20
_VISIT_SECONDS = 10


def _visit(directory: Path, cluster: Cluster, number: int) -> None:
    """A short sweep of new users, streams and models. Every fifth is killed, and then run again."""
    noise = [round(random.uniform(0.001, 0.004), 7) for _ in range(4)]
    entry = {"distance": 7, "p_bulk": noise, "rounds_per_shot": 70, "count": 10, "rate": 200}
    early, late = {**entry, "user": f"early{number}", "stop_s": 5}, {**entry, "user": "late", "start_s": 3}
    sweep = Sweep(directory, early, late, seconds=_VISIT_SECONDS)
    if number % 5 == 4:
        with sweep.start(cluster) as process:
            time.sleep(_VISIT_SECONDS / 2)
            process.kill()
    sweep.run(cluster)
    shutil.rmtree(directory)


def _private_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024


def _disk_mib(directory: Path) -> float:
    files = (Path(folder, name) for folder, _, names in os.walk(directory) for name in names)
    return sum(file.stat().st_blocks for file in files) * 512 / _MIB


def _etcd_figures(host: str, port: int) -> Sample:
    with urllib.request.urlopen(f"http://{host}:{port}/metrics", timeout=60) as page:
        metrics = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines())
    revisions = (float(metrics[f"etcd_debugging_mvcc_{which}_revision"]) for which in ("current", "compact"))
    return {
        "etcd_database_mib": float(metrics["etcd_mvcc_db_total_size_in_bytes"]) / _MIB,
        "etcd_history": next(revisions) - next(revisions),
        "etcd_keys": float(metrics["etcd_debugging_mvcc_keys_total"]),
        "etcd_heap_mib": float(metrics["go_memstats_heap_alloc_bytes"]) / _MIB,
    }


def sample_node(cluster: Cluster, index: int = 0) -> Sample:
    node, member = cluster.node(index), tomllib.loads(cluster.file.read_text())["nodes"][index]
    host, port = member["address"].split(":")
    data, units = Path(node["data_dir"]), node["unit_pids"]
    family = [node["pid"], *children(node["pid"])]
    generators = generators_of(node["pid"])
    etcd = set(family[1:]) - {*units, *generators}
    shared = [file.stat() for file in Path(f"/proc/{node['pid']}/fd").iterdir() if _is_memory(file)]
    return {
        "node_memory_mib": _private_mib(node["pid"]),
        "unit_memory_mib": sum(map(_private_mib, units)),
        "generator_memory_mib": sum(map(_private_mib, generators)),
        "etcd_memory_mib": sum(map(_private_mib, etcd)),
        "shared_memory_mib": sum(file.st_blocks for file in shared) * 512 / _MIB,
        "unit_mappings": sum(Path(f"/proc/{pid}/maps").read_text().count("\n") for pid in units),
        "descriptors": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in family),
        "journal_mib": _disk_mib(data / "journal"),
        "control_mib": _disk_mib(data / "control"),
        "jobs_mib": _disk_mib(data / "jobs"),
        "model_files": len(os.listdir(data / "models")),
        **_etcd_figures(host, int(port) + 2),
    }


def _is_memory(descriptor: Path) -> bool:
    return os.readlink(descriptor).startswith("/memfd:")


def report(samples: list[Sample], *, parts: int, factor: float) -> list[str]:
    """Prints each figure's median in each part of the run. Returns those that grew from the second part to
    the last, by more than `factor`."""
    grew = []
    for name in samples[0]:
        cuts = (samples[len(samples) * k // parts : len(samples) * (k + 1) // parts] for k in range(parts))
        medians = [statistics.median(sample[name] for sample in cut) for cut in cuts]
        print(f"{name:24}", *(f"{median:9.1f}" for median in medians))
        if medians[-1] > factor * medians[1] + 1:
            grew.append(f"{name} grew from {medians[1]:.1f} to {medians[-1]:.1f}")
    return grew


def soak(directory: Path, minutes: float) -> list[str]:
    """Returns the figures that didn't stay level."""
    os.environ["XDG_CACHE_HOME"] = str(directory / "cache")
    cluster = Cluster(directory / "cluster")
    cluster.up("--nodes", 3)
    steady: dict[str, object] = {**SMALL, "distance": 15, "count": 4, "rate": 2000, "rounds_per_shot": 0}
    resident = Sweep(directory / "resident", steady, seconds=10**6)
    samples: list[Sample] = []
    deadline, visits = time.monotonic() + 60 * minutes, 0
    try:
        with resident.start(cluster) as process, (directory / "samples.jsonl").open("w", buffering=1) as log:
            try:
                while time.monotonic() < deadline or len(samples) < 4:
                    _visit(directory / "visit", cluster, visits)
                    visits += 1
                    try:
                        samples.append(sample_node(cluster))
                    except FileNotFoundError:
                        continue  # A file went while it was being measured.
                    print(json.dumps(samples[-1]), file=log)
            finally:
                process.send_signal(signal.SIGINT)
    finally:
        cluster.destroy()
    print(f"{visits} sweeps came and went beside one of {resident.report()['delivered']} rounds")
    return report(samples, parts=4, factor=1.25)
