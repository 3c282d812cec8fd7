"""`seamgrid explain` finds a failed shot again, with the faults that were drawn."""

import json
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import sinter

import seamgrid as sg
from harness import ROOT, Cluster, seamgrid, wait_until
from jobs import leads
from noisy_circuits import noisy_idling
from seamgrid.circuits import modular_memory
from sweeping import SMALL, Sweep


@pytest.mark.parametrize("channel", ["PAULI_CHANNEL_1(0.1, 0.05, 0.1)", "PAULI_CHANNEL_1(0.1, 0.05, 0.6)"])
def test_the_faults_add_up_to_the_shot_that_the_sweep_saved(channel: str, tmp_path: Path) -> None:
    noisy_idling(12, channel).to_file(tmp_path / "own.stim")
    sweep = Sweep(tmp_path, {"circuit": "own.stim", "max_errors": 2}, seed=1)
    sweep.run(None, "--plots=false")
    Sweep(tmp_path, {"circuit": "own.stim", "max_errors": 5}).run(None, "--plots=false", "--save_failures", 3)
    seamgrid("explain", sweep.out, "--failure", 4)
    saved, described, drawn = (
        next(sweep.out.glob(f"failed_shots/*.{kind}")) for kind in ("dets", "json", "png")
    )
    shot = json.loads(described.read_text())
    flips = Counter(f"D{detector}" for fault in shot["faults"] for detector in fault["detectors"])
    flips.update(f"L{observable}" for fault in shot["faults"] for observable in fault["observables"])
    assert {name for name, count in flips.items() if count % 2} == set(
        saved.read_text().splitlines()[1].split()[1:]
    )
    assert shot["wrong_observables"] == [0]
    assert drawn.stat().st_size > 10_000
    assert "only 5 errors" in seamgrid("explain", sweep.out, "--failure", 6, check=False).stderr


def test_it_takes_a_jobs_results_but_not_those_of_streams(cluster_file: Path, tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_errors": 3})
    job = sg.Cluster(cluster_file).submit(sweep.workload).wait()
    job.fetch(tmp_path / "fetched")
    assert (
        f"Shot {job.stats()[0].shots - 1}:"
        in seamgrid("explain", tmp_path / "fetched", "--failure", 3).stdout
    )
    job.delete()
    sweep.run(None, "--plots=false", "--cluster", cluster_file)
    assert "used --cluster" in seamgrid("explain", sweep.out, check=False).stderr


def test_a_job_of_tasks_saves_a_sweeps_failed_shots_though_its_lead_is_killed(
    cluster: Cluster, tmp_path: Path
) -> None:
    tasks = [sinter.Task(circuit=modular_memory(distance=d, rounds=3, p_bulk=0.0003)) for d in (3, 5)]
    options = {"max_errors": 150, "seed": 2, "save_failures": 140}
    job = sg.Cluster(cluster.file).submit(tasks, **options)
    wait_until(lambda: sum(row.errors > 0 for row in job.stats()) == 2)
    job.fetch(tmp_path / "job")
    cluster.kill(next((node["id"] for node in cluster.status()["nodes"] if leads(cluster, node["id"])), 0))
    job.wait().fetch(tmp_path / "job")
    cluster.run("job", "fetch", job.id, "--out", tmp_path / "counts", "--plots=false", "--failed_shots=false")
    assert not {"failed_shots", "replays"} & {path.name for path in (tmp_path / "counts").iterdir()}
    job.delete()
    point = sg.collect(tasks, out=tmp_path / "sweep", **options)[1].strong_id
    saved = []
    for out in (tmp_path / "job", tmp_path / "sweep"):
        seamgrid("explain", out, "--point", point, "--failure", 7)
        saved.append({f.name: f.read_text() for f in (out / "failed_shots").iterdir() if f.suffix != ".png"})
    assert saved[0] == saved[1]
    assert sorted(text.count("\n") for text in saved[0].values()) == [1, 140, 140]
    with pytest.raises(sg.Error, match="at most 5000 here"):
        sg.Cluster(cluster.file).submit(tasks, max_errors=1, save_failures=5001)


def drawn_and_saved(out: Path, failure: int) -> tuple[list[int], list[int]]:
    """The defects of that shot by `explain`, and by the sweep's own files."""
    seamgrid("explain", out, "--failure", failure)
    (described,) = out.glob(f"failed_shots/*-failure{failure}.json")
    lines = [
        line for file in sorted(out.glob("failed_shots/*.dets")) for line in file.read_text().splitlines()
    ]
    saved = [int(word[1:]) for word in lines[failure - 1].split() if word[0] == "D"]
    return json.loads(described.read_text())["defects"], saved


@pytest.mark.parametrize("is_stored", [False, True])
def test_it_goes_by_what_each_run_did_and_not_by_the_workload_as_it_is(
    tmp_path: Path, is_stored: bool
) -> None:
    flags = ("--plots=false", "--save_failures", 100, "--seed", 1)
    runs = [{**SMALL, "max_shots": 40, "logged": True, "count": 4}, {**SMALL, "max_shots": 80}]
    out = tmp_path / "out"
    if is_stored:  # c689fd7a made those runs.
        shutil.copytree(ROOT / "tests" / "stored" / "sweep-v4", out)
        listed = json.loads((out / "run.json").read_text())
        for run in listed["runs"]:
            run["source"] = str(tmp_path / "workload.toml")
        (out / "run.json").write_text(json.dumps(listed))
    else:
        for entry in runs:
            Sweep(tmp_path, entry).run(None, *flags)
    for entry in runs:
        (row,) = Sweep(tmp_path, entry).stats()
        assert "those of streams" in seamgrid("explain", out, check=False).stderr
        drawn, saved = drawn_and_saved(out, row.errors)
        assert drawn == saved


def test_a_postselected_point_is_unlogged_on_a_cluster_too(cluster_file: Path, tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_errors": 3, "postselected_detectors": [0]})
    sweep.run(None, "--plots=false", "--save_failures", 3, "--cluster", cluster_file)
    drawn, saved = drawn_and_saved(sweep.out, 3)
    assert drawn == saved


def test_it_refuses_a_fetch_that_gave_all_shots_to_the_first_run(cluster_file: Path, tmp_path: Path) -> None:
    job = sg.Cluster(cluster_file).submit(Sweep(tmp_path, {**SMALL, "max_errors": 2}).workload).wait()
    sweep = Sweep(tmp_path, {**SMALL, "max_errors": 5})
    seamgrid("job", "extend", job.id, sweep.workload, "--cluster", cluster_file)
    job.wait().fetch(sweep.out)
    job.delete()
    seamgrid("explain", sweep.out, "--failure", 4)
    tallies = json.loads((sweep.out / "tallies.json").read_text())
    del tallies["own"]  # As 843e18f wrote it.
    (sweep.out / "tallies.json").write_text(json.dumps(tallies | {"version": 2}))
    assert "into a new directory" in seamgrid("explain", sweep.out, "--failure", 4, check=False).stderr


def test_several_at_once_draw_their_own_shots(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_errors": 4})
    sweep.run(None, "--plots=false", "--save_failures", 4)
    draft = sweep.out / "failed_shots" / ".sweep-draft"
    draft.write_text("of the directory's holder")
    with ThreadPoolExecutor(4) as pool:
        for drawn, saved in pool.map(drawn_and_saved, [sweep.out] * 4, range(1, 5)):
            assert drawn == saved
    assert draft.exists()
