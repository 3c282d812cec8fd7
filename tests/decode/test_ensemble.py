"""The rule `ensemble` in streams and jobs. test_decode_rule.py and test_stream_rule.py check its edges."""

from pathlib import Path

from harness import Cluster, seamgrid
from jobs import Job, counts
from seamgrid.circuits import error_model, modular_memory
from sweeping import Sweep

DEVICE = {"distance": 5, "p_bulk": 0.002, "p_seam": 0.05}


def test_a_job_ends_with_an_undisturbed_sweeps_counts_through_a_kill(
    cluster: Cluster, tmp_path: Path
) -> None:
    entry = {**DEVICE, "rounds_per_shot": 100, "count": 3, "max_shots": 150, "rule": "ensemble"}
    job = Job(cluster, Sweep(tmp_path / "job", {**entry, "rate": 1000}, seed=3))
    job.wait_for_shots()
    cluster.kill(0)
    report = job.finish()
    assert report["wrong"] == 0
    assert counts(report) == counts(Sweep(tmp_path / "sweep", {**entry, "rate": 10**5}, seed=3).run(None))


def test_a_grid_that_is_asked_for_changes_no_edge(tmp_path: Path) -> None:
    dem, model, edges = (
        error_model(modular_memory(rounds=100, **DEVICE)),
        tmp_path / "model.dem",
        tmp_path / "edges",
    )
    dem.to_file(model)
    shots = "".join(
        "".join(map(str, row)) + "\n" for row in dem.compile_sampler(seed=1).sample(3)[0].astype(int)
    )

    def edges_by(*flags: str) -> str:
        seamgrid("predict", "--dem", model, "--in_format", "01", "--edges_out", edges, *flags, stdin=shots)
        return edges.read_text()

    alone = edges_by("--rule", "ensemble")
    assert edges_by("--rule", "ensemble", "--grid", "1x1x2") == alone != edges_by("--rule", "accurate")
