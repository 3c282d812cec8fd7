"""Prints how late a job's streams get when machines die, slow down or return, on five distant nodes.

    sudo bench/job_gaps.py --workload cell.toml --scale 0.5 power2

Late stream-seconds are the time that the late rounds stand for, over all
streams. Those that are *unexcused* came later than a second after a death, or three after a slowing.
"""

import argparse
import json
import random
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

from far_nodes import FarHosts
from local_jobs import ROOT

from faults.hosts import isolate  # isort: skip
from faults.machines import SIZE, Machines, send  # isort: skip

FAULT_AT_S = 4
#: Each fault's victims, the run's seconds, and those that are excused.
FAULTS = {
    "calm": ([], 8, 0),
    "kill": ([3], 8, 1),
    "power": ([3], 8, 1),
    "power2": ([3, 4], 8, 1),
    "slow": ([3], 10, 3),
    "return": ([3, 4], 20, 0),
}


def stutter(lab: Machines, hosts: FarHosts, node: int, end: float) -> None:
    family = lab.family([node])
    while time.monotonic() < end:
        for is_stopped, number, seconds in ((1, signal.SIGSTOP, 0.04), (0, signal.SIGCONT, 0.06)):
            hosts.stalls[node] = is_stopped
            send(family, number)
            time.sleep(seconds)


def strike(lab: Machines, hosts: FarHosts, fault: str, end: float) -> None:
    victims = FAULTS[fault][0]
    if fault == "slow":
        stutter(lab, hosts, victims[0], end)
    elif fault == "return":
        lab.start(victims)
    else:
        family = lab.family(victims)
        for node in victims:
            hosts.stalls[node] = fault != "kill"
        send(family, signal.SIGKILL)
        lab.stop(victims)


def print_lateness(fault: str, report: Any, at_s: float) -> None:
    streams = report["by_stream"]
    spells = [
        (end, rounds / each["rate"]) for each in streams for _, end, rounds in each["late"] if end > at_s
    ]
    moves = sum(len(each["generators"]) - 1 for each in streams)
    unexcused = sum(seconds for end, seconds in spells if end > at_s + FAULTS[fault][2])
    print(
        f"{fault}: median {report['lag_ms']['p50']:.0f} ms, longest {report['lag_ms']['max']:.0f},",
        f"gap {report['moves']['longest_gap_ms'] or 0:.0f};",
        f"{report['moves']['count']} taken over, {moves} moves;",
        f"late stream-seconds {sum(seconds for _, seconds in spells):.2f}, unexcused {unexcused:.2f};",
        f"bad {report['wrong'] + report['missing']}",
        flush=True,
    )


def measure(lab: Machines, hosts: FarHosts, fault: str, options: argparse.Namespace) -> None:
    victims, seconds, _ = FAULTS[fault]
    lab.expect_whole()
    if fault == "return":
        lab.stop(victims)
    flags = ["--scale", options.scale, "--seconds", seconds, "--seed", random.randrange(10**9)]
    job = lab.run("submit", options.workload, *flags).stdout.split()[-1]
    while not (age := json.loads(lab.run("job", "list", "--json").stdout)[0]["seconds"]):
        time.sleep(0.3)
    end = time.monotonic() - age + seconds
    time.sleep(max(0, FAULT_AT_S - age) + random.random())
    struck_at = time.time()
    strike(lab, hosts, fault, end)
    time.sleep(max(0, end - time.monotonic()))
    lab.run("job", "wait", job)
    out = (options.out or lab.directory) / f"{fault}-{job}"
    lab.run("job", "fetch", job, "--out", out, "--plots=false")
    report = json.loads((out / "report.json").read_text())
    print_lateness(fault, report, struck_at - report["started_unix_s"])
    for node in lab.members:
        (out / f"generator{node}.log").write_text((lab.data(node) / "jobs/generator.log").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--workload", type=Path, default=ROOT / "bench/workloads/night.toml")
    parser.add_argument("--scale", type=float, default=1, help="of the clocks")
    parser.add_argument("--units", type=int, default=5)
    parser.add_argument("--round_trip_us", type=int, default=2500)
    parser.add_argument("--out", type=Path, help="a folder for the reports and the logs")
    parser.set_defaults(mtu=60000, sync_us=300)
    options = parser.parse_args()
    isolate()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        Path(scratch).chmod(0o755)  # Nodes that root starts run as another user.
        hosts = FarHosts(Path(scratch), options)
        lab = Machines(Path(scratch), hosts, replicas=SIZE, units=options.units)
        switch = hosts.start_switch()
        try:
            lab.start(lab.members)
            measure(lab, hosts, options.fault, options)
        finally:
            lab.destroy()
            switch.kill()


if __name__ == "__main__":
    main()
