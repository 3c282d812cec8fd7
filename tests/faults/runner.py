"""Runs traffic through faults, and leaves a record."""

import contextlib
import random
import time
from collections.abc import Iterator
from pathlib import Path

from faults.check_disks import check_disks
from faults.hosts import Loopback
from faults.jobs_alone import JobsAlone
from faults.machines import Machines
from faults.scenarios import Fault, Scene, supersede
from faults.traffic import TIMEOUT_S, Stuck, Traffic

LOAD = Path(__file__).with_name("load.toml")


@contextlib.contextmanager
def _flowing(traffic: Traffic, workload: Path, scale: float) -> Iterator[None]:
    try:
        traffic.begin(workload, scale)
        yield
        traffic.finish()
    except Stuck as stuck:
        traffic.note("problem", promise="service", message=str(stuck))
    finally:
        traffic.close()


def _suffer(machines: Machines, traffic: Traffic, fault: Fault, rng: random.Random, hold_s: float) -> None:
    scene = Scene(machines, traffic, machines.draw_victims(fault.victims, rng), rng)
    name = f"{fault.name} {scene.nodes}"
    traffic.expect_a_running_job()
    print(time.strftime("%T"), name, flush=True)
    traffic.note("fault", name=name)
    with fault.inflict(scene):
        if fault.takes_majority:
            traffic.note("majority_lost")
            time.sleep(hold_s)
            traffic.note("majority_back")
        else:
            end = time.monotonic() + hold_s
            traffic.expect_new_stream()
            time.sleep(max(end - time.monotonic(), 0))
            traffic.expect_service()
        traffic.note("mended", name=name)
    machines.expect_whole()
    traffic.expect_service()
    traffic.note("whole", name=name)


def run_faults(
    hosts: Loopback,
    faults: list[Fault],
    *,
    seed: int,
    hold_s: float,
    workload: Path,
    scale: float,
    replicas: int | None = None,
    job_timeout_s: float = TIMEOUT_S,
    all_threads: bool = False,
    racks: bool = False,
    rich_jobs: bool = False,
    job_copies: str | None = None,
    jobs_alone: bool = False,
    resumes_with_all: bool = False,
    counts_copies: bool = False,
) -> Path:
    """Inflicts each fault in turn on one cluster. Returns the record's folder."""
    machines = Machines(
        hosts.directory,
        hosts,
        replicas=replicas,
        all_threads=all_threads,
        racks=racks,
        job_copies=job_copies,
        resumes_with_all=resumes_with_all,
    )
    traffic = (
        JobsAlone(machines.file, hosts.directory, seed)
        if jobs_alone
        else Traffic(machines.file, hosts.directory, seed, job_timeout_s, rich_jobs=rich_jobs)
    )
    try:
        machines.start(machines.members)
        machines.expect_whole()
        with _flowing(traffic, workload, scale):
            for index, fault in enumerate(faults):
                rng = random.Random(f"{seed} {fault.name} {faults[:index].count(fault)}")
                if all_threads:
                    machines.expect_all_threads()
                _suffer(machines, traffic, fault, rng, hold_s)
                if counts_copies:
                    check_disks(machines, traffic)
    finally:
        (hosts.directory / "status.json").write_text(machines.run("status", "--json", check=False).stdout)
        machines.destroy()
    return traffic.folder


def _kill_producers_in_outages(traffic: Traffic, seconds: float) -> None:
    """One that lived on would send its latest rounds again, and hide that the nodes had lost them."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.2)
        if traffic.seconds_without_acknowledgement() > 2:
            traffic.kill("producer")
            traffic.start("producer")
            traffic.expect_service()


def watch(
    cluster_file: Path, directory: Path, *, seed: int, seconds: float, workload: Path, scale: float
) -> Path:
    """Records traffic on a cluster that someone else harms, and replaces a client now and then."""
    # It can't tell when the cluster is whole, so one job must last throughout.
    traffic = Traffic(cluster_file, directory, seed, rich_jobs=True, job_length=max(1, int(seconds / 15)))
    rng = random.Random(seed)
    with _flowing(traffic, workload, scale):
        print("The traffic flows.", flush=True)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            _kill_producers_in_outages(traffic, rng.uniform(5, 15))
            role = rng.choice(["producer", "consumer"])
            if rng.random() < 0.5:
                traffic.kill(role)
                traffic.start(role)
            else:
                supersede(traffic, role, asleep=rng.random() < 0.5)
        traffic.expect_new_stream()
    return traffic.folder
