"""Whatever sinter and others do to a stats.csv, each shot counts once, and sinter can still read it."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import sinter
import stim

from harness import ROOT, Cluster, seamgrid, wait_until
from jobs import Job
from sweeping import SMALL, Sweep

STORED = ROOT / "tests" / "stored"
QUIET = {"distance": [5, 7], "p_bulk": 0.00001, "p_seam": 0.00001, "rounds_per_shot": 10}


def run(directory: Path, shots: int, entry: dict[str, object] = SMALL, **top: object) -> Sweep:
    sweep = Sweep(directory, {**entry, "max_shots": shots}, **top)
    sweep.run(None)
    return sweep


def run_sinter(*words: object) -> bytes:
    return subprocess.check_output([Path(sys.executable).with_name("sinter"), *map(str, words)])


def analyzed(*sources: Path) -> list[int]:
    printed = seamgrid("analyze", *sources, "--json", "--out", sources[0].parent / "fits").stdout
    return sorted(point["shots"] for point in json.loads(printed)["points"])


def assert_refused(*sources: Path) -> None:
    refused = seamgrid("analyze", *sources, "--out", sources[0].parent / "fits", check=False)
    assert (refused.returncode, "is a copy" in refused.stderr) == (1, True), refused.stderr


def test_an_older_copy_of_a_sweeps_rows_is_refused(tmp_path: Path) -> None:
    monday = shutil.copy(run(tmp_path, 1000).out / "stats.csv", tmp_path / "monday.csv")
    out = run(tmp_path, 3000).out
    tuesday = shutil.copy(out / "stats.csv", tmp_path / "tuesday.csv")
    assert_refused(monday, tuesday)
    assert_refused(monday, out / "stats.csv")
    (tmp_path / "both.csv").write_bytes(run_sinter("combine", monday, tuesday))
    assert_refused(tmp_path / "both.csv")
    (tmp_path / "stripped.csv").write_bytes(run_sinter("combine", "--strip_custom_counts", monday))
    assert_refused(out, tmp_path / "stripped.csv")


def test_bare_files_of_one_seed_are_refused(tmp_path: Path) -> None:
    files = [
        shutil.copy(run(tmp_path / str(shots), shots, seed=5).out / "stats.csv", tmp_path / f"{shots}.csv")
        for shots in (1000, 2000)
    ]
    assert_refused(*files)


def test_an_independent_file_without_errors_is_added(tmp_path: Path) -> None:
    run(tmp_path / "ada", 1000, QUIET, seed=1)
    ada = run(tmp_path / "ada", 5000, QUIET, seed=1)
    bob = run(tmp_path / "bob", 1000, QUIET, seed=2)
    assert not any(row.errors for row in ada.stats() + bob.stats())
    assert analyzed(ada.out, shutil.copy(bob.out / "stats.csv", tmp_path / "bob.csv")) == [6000, 6000]


def test_a_larger_row_in_the_place_of_a_sweeps_own_is_added_to_it(tmp_path: Path) -> None:
    ada, bob = run(tmp_path / "ada", 1000), run(tmp_path / "bob", 50000)
    errors = ada.stats()[0].errors + bob.stats()[0].errors
    shutil.copy(bob.out / "stats.csv", ada.out)
    assert analyzed(ada.out) == [51000]
    (point,) = ada.run(None)["points"]
    assert (point["shots"], point["errors"]) == (51000, errors) == (ada.shots(), ada.stats()[0].errors)


def test_a_fetch_keeps_combined_rows(tmp_path: Path, cluster: Cluster) -> None:
    entry = {**SMALL, "gaps": True}
    job = Job(cluster, Sweep(tmp_path / "job", {**entry, "max_shots": 1000}))
    job.finish()
    bob = run(tmp_path / "bob", 500, entry)
    stats = job.sweep.out / "stats.csv"
    stats.write_bytes(run_sinter("combine", stats, bob.out / "stats.csv"))
    cluster.run("job", "extend", job.id, Sweep(tmp_path / "job", {**entry, "max_shots": 3000}).workload)
    job.finish()
    cluster.run("job", "fetch", job.id, "--out", tmp_path / "alone")
    (wanted,) = sinter.read_stats_from_csv_files(tmp_path / "alone" / "stats.csv", bob.out / "stats.csv")
    (row,) = job.sweep.stats()
    assert (row.shots, row.errors, row.custom_counts) == (3500, wanted.errors, wanted.custom_counts)


def test_a_running_sweep_only_appends_so_tar_can_open_its_rows(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, SMALL, seconds=300)
    stats = sweep.out / "stats.csv"
    seen = [b""]

    def has_grown_thrice() -> bool:
        with open(os.open(stats, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:  # As `tar` opens it.
            text = file.read()
        assert text.startswith(seen[-1])
        seen.extend([text] * (text != seen[-1]))
        return len(seen) > 4

    with sweep.start(None) as process:
        try:
            wait_until(stats.exists)
            wait_until(has_grown_thrice)
        finally:
            process.terminate()
    assert sweep.shots() == sweep.report()["points"][0]["shots"]
    assert len(stats.read_text().splitlines()) == 2


@pytest.mark.parametrize(
    "row",
    [
        b"      5000,        12,         0,   0.310,pymatching,9c41e07b",
        b'5000,12,0,0.3,pymatching,9c41e07b,"{""d"":\n',
        b"12,5000,0,0.3,pymatching,9c41e07b,{},\n",
        b"\0" * 500,
    ],
    ids=["cut short", "an open quote", "more errors than shots", "zeros"],
)
def test_an_unreadable_row_is_set_aside(tmp_path: Path, row: bytes) -> None:
    out = run(tmp_path, 1000).out
    sound = sinter.TaskStats("abc", "other", {"d": 3, "biases": [float("inf")]}, shots=7).to_csv_line()
    with (out / "stats.csv").open("ab") as stats:
        stats.write(f"{sound}\n".encode() + row)
    assert "can't be read, in line 4" in seamgrid("analyze", out).stderr
    assert run(tmp_path, 2000).shots() == 2007
    assert (out / "unread-stats.csv").read_bytes().endswith(row)


def test_sinter_collects_into_combines_and_plots_a_sweeps_file(tmp_path: Path) -> None:
    entry = {**SMALL, "distance": [3, 5]}
    stats = run(tmp_path, 1000, entry).out / "stats.csv"
    circuit = tmp_path / "d=3,p_bulk=0.1.stim"
    stim.Circuit.generated(
        "repetition_code:memory", distance=3, rounds=3, before_round_data_depolarization=0.1
    ).to_file(circuit)
    run_sinter(
        *("collect", "--circuits", circuit, "--decoders", "pymatching", "--metadata_func", "auto"),
        *("--max_shots", 500, "--max_errors", 500, "--processes", 1, "--quiet"),
        *("--save_resume_filepath", stats),
    )
    stats.write_bytes(run_sinter("combine", stats))
    assert sorted(row.shots for row in run(tmp_path, 2000, entry).stats()) == [500, 2000, 2000]
    assert not stats.with_name("unread-stats.csv").exists()
    run_sinter(
        "plot", "--in", stats, "--x_func", "m.d", "--group_func", "decoder", "--out", tmp_path / "a.png"
    )
    assert (tmp_path / "a.png").stat().st_size > 0


@pytest.mark.parametrize("name", ["sweep-v1", "sweep-v2", "sweep-v3", "sweep-v3-shared/taken-in"])
def test_an_earlier_releases_rows_get_labels_and_keep_their_counts(tmp_path: Path, name: str) -> None:
    def counts(path: Path) -> dict[str, tuple[int, int]]:
        return {row.strong_id: (row.shots, row.errors) for row in sinter.read_stats_from_csv_files(path)}

    old = shutil.copy(STORED / name / "stats.csv", tmp_path / "old.csv")
    out = shutil.copytree(STORED / name, tmp_path / "out")
    run(tmp_path, 100, {**SMALL, "user": "another"})
    assert counts(old).items() < counts(out / "stats.csv").items()
    assert not (out / "unread-stats.csv").exists()
    copy = shutil.copy(out / "stats.csv", tmp_path / "copy.csv")
    assert_refused(copy, STORED / name)
    assert_refused(old, out)
