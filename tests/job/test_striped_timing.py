"""The keys that shape a stream's clock and windows mean the same when it is striped."""

from pathlib import Path
from typing import Any

from harness import Cluster
from job.test_striped_jobs import NOISY, results
from jobs import Job
from sweeping import Sweep


def test_they_change_no_count_of_a_striped_stream(cluster: Cluster, tmp_path: Path) -> None:
    endless = {**NOISY, "rounds_per_shot": 0, "rate": 3000, "stop_s": 1.5}
    streams = [
        {**endless, "consumer_stall": {"at_s": 0.2, "for_s": 0.8}},
        {**endless, "burst": {"every_s": 0.5, "for_s": 0.1, "factor": 4}, "start_s": 0.3},
        {**endless, "low_latency": True},
        {**endless, "core": 7, "buffer": 1},
        {**endless, "core": 2, "buffer": 9},
        {**endless, "rate": 10**6, "stop_s": 0.05},  # So fast that its substreams rehearse.
        {**NOISY, "core": 0, "rate": 5000, "stop_s": 1.5},
    ]

    def run(substreams: int) -> Any:
        striped = [{**stream, "substreams": substreams} for stream in streams]
        return Job(cluster, Sweep(tmp_path / str(substreams), *striped, seed=7)).finish()

    striped = run(2)
    assert results(striped) == results(run(1))
    assert striped["by_stream"][0]["lag_ms"]["max"] >= 500
