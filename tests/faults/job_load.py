"""Jobs that run through the faults. Each must count exactly what an undisturbed sweep of its seed counts."""

import json
from pathlib import Path
from typing import Any

from faults.record import Recorder
from harness import Cluster, seamgrid
from jobs import Job, counts
from sweeping import SMALL, Sweep

# About 15 s. The long shots are nearly always cut by a takeover, and the last entry has no clock.
_STREAMS: list[dict[str, object]] = [
    {**SMALL, "count": 5, "rate": 1000, "max_shots": 7501},
    {
        **SMALL,
        "p_seam": 0.004,
        "p_bulk": 0.0005,
        "rounds_per_shot": 900,
        "count": 5,
        "rate": 2000,
        "max_shots": 166,
    },
    {**SMALL, "distance": 5, "max_errors": 200_000},
]
_RICH_STREAMS: list[dict[str, object]] = [
    {**SMALL, "distance": 5, "rule": "ensemble", "count": 3, "rate": 200, "max_shots": 901},
    {**SMALL, "p_seam": 0.03, "low_latency": True, "count": 2, "rate": 500, "max_shots": 1501},
    {
        "distance": 5,
        "p_bulk": 0.0003,
        "p_seam": 0.003,
        "rounds_per_shot": 5,
        "estimator": "splitting",
        "max_relative_error": 0.05,
    },
]


def _lengthened(entry: dict[str, Any], times: int) -> dict[str, object]:
    factors = {"max_shots": times, "max_errors": times, "max_relative_error": times**-0.5}
    return entry | {key: entry[key] * factor for key, factor in factors.items() if key in entry}


def usual_streams(*, is_rich: bool, length: int) -> list[dict[str, object]]:
    return [_lengthened(entry, length) for entry in _STREAMS + _RICH_STREAMS * is_rich]


def _results(report: Any) -> dict[str, object]:
    estimates = [point for point in report["points"] if point.get("estimator") == "splitting"]
    return counts(report) | {p["strong_id"]: (p["splitting"]["runs"], p["per_shot"]) for p in estimates}


class JobLoad:
    def __init__(
        self, cluster_file: Path, directory: Path, seed: int, note: Recorder, streams: list[dict[str, object]]
    ) -> None:
        self._streams = streams
        self._cluster = Cluster(cluster_file.parent)
        self._cluster.file = cluster_file
        self._directory, self._seed, self._note = directory, seed, note
        self._job: Job | None = None
        self._count = 0
        self._undisturbed = self._sweep("undisturbed")
        self._reference = self._undisturbed.start(None)

    def keep_one_running(self) -> None:
        """Call it while the cluster is whole."""
        if self._job and self.has_ended():
            self.judge()
        if not self._job:
            self._count += 1
            self._job = Job(self._cluster, self._sweep(f"job{self._count}"))

    def shots(self) -> int:
        return sum(self._job.shots()) if self._job else 0

    def lacks_more_than_bulk_errors(self) -> bool:
        """Whether a clocked point lacks shots, or the other has under a twentieth of its errors."""
        assert self._job
        *clocked, bulk = sorted(self._job.show()["points"], key=lambda point: point["errors"])
        wanted = {entry["max_shots"] for entry in _STREAMS if "rate" in entry}
        return {point["shots"] for point in clocked} != wanted or bulk["errors"] < 10_000

    def has_ended(self) -> bool:
        assert self._job
        return self._job.show()["state"] not in ("queued", "running")

    def judge(self) -> None:
        """Records the job that has ended, and deletes it."""
        assert self._job
        assert self._reference.wait() == 0
        shown = self._job.show()
        seamgrid("job", "fetch", self._job.id, "--out", self._job.sweep.out, "--cluster", self._cluster.file)
        report: Any = json.loads((self._job.sweep.out / "report.json").read_text())
        print(f"  job {self._job.id}: {shown['state']}, with moves {report['moves']}", flush=True)
        undisturbed = self._undisturbed.report()
        self._note(
            "job",
            state=shown["state"],
            failure=shown["failure"],
            counts=_results(report),
            rounds=report["delivered"],
            undisturbed_counts=_results(undisturbed),
            undisturbed_rounds=undisturbed["delivered"],
            moves=report["moves"]["count"],
            changes=sum(len(stream["generators"][1:]) for stream in report["by_stream"]),
        )
        self._cluster.run("job", "delete", self._job.id)
        self._job = None

    def close(self) -> None:
        self._reference.kill()
        self._reference.wait()

    def _sweep(self, name: str) -> Sweep:
        return Sweep(self._directory / name, *self._streams, seed=self._seed)
