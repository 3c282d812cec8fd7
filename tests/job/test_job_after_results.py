"""A job goes on from a directory of results, as another sweep into that directory would."""

import json
import resource
import shutil
from pathlib import Path
from typing import Any

from harness import Cluster, seamgrid, wait_until
from jobs import Job, counts
from sweeping import SMALL, Sweep


def workload(folder: Path, size: int) -> Sweep:
    clocked = {**SMALL, "count": 2, "rate": 10**5, "max_shots": 500 * size}
    unlogged = {**SMALL, "distance": 5, "max_errors": 100 * size, "gaps": True}
    return Sweep(folder, clocked, unlogged, seed=7)


def rows(sweep: Sweep) -> dict[str, Any]:
    """Their custom counts say which run has counted which shots."""
    return {row.strong_id: (row.shots, row.errors, row.custom_counts) for row in sweep.stats()}


def test_it_counts_what_further_sweeps_count(cluster: Cluster, tmp_path: Path) -> None:
    for name in ("local", "job"):
        workload(tmp_path / name, 1).run(None, "--plots=false")
    local, sweep = workload(tmp_path / "local", 2), workload(tmp_path / "job", 2)
    job = Job(cluster, sweep, "--after", sweep.out)
    assert counts(job.finish()) == counts(local.run(None, "--plots=false"))
    assert rows(sweep) == rows(local)

    cluster.run("job", "extend", job.id, workload(tmp_path / "job", 3).workload)
    assert counts(job.finish()) == counts(workload(tmp_path / "local", 3).run(None, "--plots=false"))
    assert rows(sweep) == rows(local)

    shutil.rmtree(sweep.out)
    assert job.fetch()["run"] == 3
    assert rows(sweep) == rows(local)
    runs = json.loads((sweep.out / "run.json").read_text())["runs"]
    assert "max_errors = 100\n" in (sweep.out / runs[0]["workload"]).read_text()


def test_it_leaves_out_others_rows_and_keeps_them_in_the_file(cluster: Cluster, tmp_path: Path) -> None:
    ours, theirs = (Sweep(tmp_path / name, {**SMALL, "max_shots": 100}) for name in ("ours", "theirs"))
    for sweep in (ours, theirs):
        sweep.run(None, "--plots=false")
    with (ours.out / "stats.csv").open("a") as stats:
        stats.write((theirs.out / "stats.csv").read_text().partition("\n")[2])
    Job(cluster, Sweep(tmp_path / "ours", {**SMALL, "max_shots": 300}), "--after", ours.out).finish()
    assert ours.shots() == 400


def test_no_directory_takes_it_that_has_gone_another_way(cluster: Cluster, tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000, "stop_s": 10**6})
    first = Job(cluster, sweep)
    first.wait_for_shots()
    cluster.run("job", "fetch", first.id, "--out", sweep.out, "--plots=false")
    fetched = sweep.shots()
    second = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": fetched + 50}), "--after", sweep.out)
    wait_until(lambda: first.shots()[0] > fetched + 500)
    cluster.run("job", "cancel", first.id)
    first.fetch()
    cluster.run("job", "wait", second.id)
    unrelated = Sweep(tmp_path / "unrelated", {**SMALL, "max_shots": 1})
    unrelated.run(None, "--plots=false")
    for other, reason in ((sweep, "has gained shots of run 1"), (unrelated, "holds other results")):
        before = rows(other)
        assert reason in cluster.run("job", "fetch", second.id, "--out", other.out, check=False).stderr
        assert rows(other) == before
    assert "no results" in cluster.run("submit", sweep.workload, "--after", tmp_path, check=False).stderr


def test_it_goes_on_with_an_estimate(cluster: Cluster, tmp_path: Path) -> None:
    def splitting(name: str, error: float) -> Sweep:
        point = {**SMALL, "p_bulk": 0.001, "p_seam": 0.001, "rounds_per_shot": 3, "estimator": "splitting"}
        return Sweep(tmp_path / name, point | {"max_relative_error": error}, seed=3)

    def estimate(sweep: Sweep) -> tuple[int, float]:
        (point,) = json.loads((sweep.out / "tallies.json").read_text())["points"].values()
        return point["split"]["finished"], point["split"]["sum"]

    for name in ("local", "job"):
        splitting(name, 0.25).run(None, "--plots=false")
    local, sweep = splitting("local", 0.03), splitting("job", 0.03)
    before, _ = estimate(sweep)
    added = Job(cluster, sweep, "--after", sweep.out).finish()["splitting"]["runs"]
    local.run(None, "--plots=false")
    assert estimate(sweep) == estimate(local)
    assert 0 < added == estimate(sweep)[0] - before


def test_a_fetch_that_runs_out_of_room_leaves_no_tallies_without_the_earlier_runs_shots(
    cluster: Cluster, tmp_path: Path
) -> None:
    """examples/slurm.sh goes on from whichever tallies were written last."""
    room = 50_000
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 100})
    sweep.workload.write_text(f"#{' ' * room}\n{sweep.workload.read_text()}")
    sweep.run(None, "--plots=false")
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 300}), "--after", sweep.out)
    shutil.rmtree(sweep.out)
    cut_short = seamgrid(
        *("job", "fetch", job.id, "--out", sweep.out, "--cluster", cluster.file),
        check=False,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room)),
        restore_signals=False,
    )
    assert "too large" in cut_short.stderr
    assert not (sweep.out / "tallies.json").exists()
    job.finish()
    assert sweep.shots() == 300


def test_its_failures_are_explained_without_the_earlier_jobs_report(cluster: Cluster, tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 100}, seed=1)
    (point,) = Job(cluster, sweep).finish()["points"]
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 200}, seed=1), "--after", sweep.out)
    job.finish()
    elsewhere = tmp_path / "elsewhere"
    cluster.run("job", "fetch", job.id, "--out", elsewhere, "--plots=false")

    def explained(results: Path, failure: int) -> str:
        seamgrid("explain", results, "--failure", failure)
        (shot,) = results.glob(f"failed_shots/*-failure{failure}.json")
        return shot.read_text()

    for failure in (point["errors"], point["errors"] + 1):
        assert explained(elsewhere, failure) == explained(sweep.out, failure)


def test_earlier_shots_count_once_though_a_restore_has_changed_a_run(
    cluster: Cluster, tmp_path: Path
) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 100}, seed=1)
    sweep.run(None, "--plots=false")
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 200}, seed=1), "--after", sweep.out)
    job.finish()
    # As if it had been fetched before a restore, when the job's first run had got further.
    tallies = json.loads((sweep.out / "tallies.json").read_text())
    (own,) = tallies["own"].values()
    own["1.2"]["counted"] |= {"shots": 199, "errors": 90}
    (sweep.out / "tallies.json").write_text(json.dumps(tallies))

    cluster.run("job", "extend", job.id, Sweep(tmp_path, {**SMALL, "max_shots": 300}, seed=1).workload)
    for _ in range(2):
        report = job.finish()
        assert {row.strong_id: (row.shots, row.errors) for row in sweep.stats()} == counts(report)
