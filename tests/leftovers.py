"""Streams for tests to look at."""

from pathlib import Path

from harness import Cluster, wait_until
from sweeping import SMALL, Sweep


def leave_streams(cluster: Cluster, directory: Path, *users: str) -> None:
    """Kills a sweep, which leaves a stream with some rounds for each of `users`."""
    sweep = Sweep(directory, *({**SMALL, "rate": 1000, "user": user} for user in users), seconds=1000)
    with sweep.start(cluster) as process:
        try:
            wait_until(
                lambda: (
                    sum(stream["acknowledged"] > 0 for stream in cluster.status()["streams"]) == len(users)
                )
            )
        finally:
            process.kill()
