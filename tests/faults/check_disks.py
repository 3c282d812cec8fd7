"""Checks durability from the disks. The answers can't show it for a job, which draws a lost round again."""

import signal
import subprocess
from collections.abc import Collection

from faults.machines import Machines, pause, send
from faults.majority import count_copies
from faults.traffic import Traffic
from harness import ROOT


def _holdings(machines: Machines, node: int) -> str:
    words = [ROOT / "build/src/log/log_holdings", machines.data(node) / "journal"]
    return subprocess.run(words, stdout=subprocess.PIPE, text=True, check=True).stdout


def check_disks(machines: Machines, traffic: Traffic, paused: Collection[int] = ()) -> None:
    """Freezes the nodes, and notes each acknowledged round that is unreleased, and whole on no majority."""
    running = [node for node in machines.members if node not in paused]
    before = machines.status()["streams"]
    pids = [machines.family([node])[0] for node in running]
    pause(pids)
    try:
        told = traffic.acknowledged()
        holdings = {node: _holdings(machines, node) for node in machines.members}
    finally:
        send(pids, signal.SIGCONT)
    traffic.expect_service()
    lasted = {stream["id"] for stream in machines.status()["streams"]}  # A job may have ended meanwhile.
    streams = [stream for stream in before if stream["id"] in lasted]
    rounds = {s["id"]: max(s["acknowledged"], told.get(s["name"], 0)) for s in streams}
    census = count_copies(holdings, rounds, live=lasted)
    of_jobs = sum(stream["name"].startswith("job") and stream["unread_bytes"] > 0 for stream in streams)
    print(f"  batches by their copies: {dict(census.copies)}; {len(streams)} streams, {of_jobs} of jobs")
    traffic.note("copies", copies=census.copies, streams=len(streams), job_streams=of_jobs)
    missing = [f"the catalog lacks {name}" for name in told.keys() - {s["name"] for s in streams}]
    for message in missing + (census.short if census.copies or not streams else ["the disks hold no batch"]):
        traffic.note("problem", promise="durable", message=message)
