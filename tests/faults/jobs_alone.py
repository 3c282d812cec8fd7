"""A load of jobs alone. Only that gives the nodes long turns, since any other stream shortens them."""

import json
from pathlib import Path
from typing import Any

from faults.job_load import JobLoad
from faults.record import Recorder
from faults.traffic import Traffic, expect
from harness import seamgrid

_POINT = {"distance": 5, "p_bulk": 0.004, "p_seam": 0.03}
# About 90 s. So many slow streams share turns, and their batches are large enough to go thin.
_STREAMS: list[dict[str, object]] = [
    {**_POINT, "rounds_per_shot": 10, "count": 120, "rate": 150, "max_shots": 162_000},
    {
        **_POINT,
        "p_seam": 0.004,
        "p_bulk": 0.001,
        "rounds_per_shot": 3000,
        "count": 10,
        "rate": 500,
        "max_shots": 150,
    },
    {**_POINT, "p_bulk": 0.002, "rounds_per_shot": 300, "rate": 3000, "substreams": 3, "max_shots": 900},
]


class JobsAlone(Traffic):
    """It has no clients, so what a fault does to those is left out."""

    def __init__(self, cluster_file: Path, directory: Path, seed: int) -> None:
        self.folder = directory / "record"
        self.folder.mkdir(parents=True)
        self.note = Recorder(self.folder, "runner")
        self.note("jobs_alone")
        self._cluster_file = cluster_file
        self._jobs = JobLoad(cluster_file, directory, seed, self.note, _STREAMS)

    def begin(self, workload: Path, scale: float) -> None:
        self.expect_a_running_job()

    def start(self, role: str) -> None:
        pass

    def kill(self, role: str) -> None:
        pass

    def expect_new_stream(self) -> None:
        pass

    def acknowledged(self) -> dict[str, int]:
        return {}

    def _streams(self) -> list[Any]:
        words = ("status", "--json", "--timeout_s", 1, "--cluster", self._cluster_file)
        return list(json.loads(seamgrid(*words, check=False).stdout)["streams"])

    def expect_service(self) -> None:
        """Waits until the job has counted more shots, and each of its streams has saved more rounds."""
        shots = self._jobs.shots()
        # A striped stream's head has no rounds.
        waiting = {
            stream["id"]: stream["acknowledged"] for stream in self._streams() if stream["acknowledged"]
        }

        def has_gone_on() -> bool:
            open_ends = {s["id"]: s["acknowledged"] for s in self._streams() if not s["closed"]}
            stuck = [stream for stream, end in waiting.items() if open_ends.get(stream, end + 1) <= end]
            return (not stuck and self._jobs.shots() > shots) or (
                self._jobs.shots() > 0 and self._jobs.has_ended()
            )

        expect("every stream of the job to go on", has_gone_on)

    def finish(self) -> None:
        expect("the job to end", self._jobs.has_ended, 300)
        self._jobs.judge()

    def close(self) -> None:
        self._jobs.close()
