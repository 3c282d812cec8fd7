"""A sweep's numbers are right, and nothing that happens around it loses a result."""

import json
import os
import pty
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
import sinter

from harness import PROGRAM, ROOT, Cluster, paused, seamgrid, wait_until
from sweeping import SMALL, Sweep, bins


@contextmanager
def running(
    sweep: Sweep, cluster: Cluster | None, *flags: object, **options: Any
) -> Iterator[subprocess.Popen[bytes]]:
    """Enters once the sweep has saved more shots, and kills it afterwards if it is still there."""
    before = sweep.shots()
    with sweep.start(cluster, *flags, **options) as process:
        try:
            wait_until(lambda: sweep.shots() > before)
            yield process
        finally:
            process.kill()


def test_the_first_releases_results_open_whole_and_stay_apart(tmp_path: Path) -> None:
    stored = ROOT / "tests" / "stored" / "sweep-v1"
    sweep = Sweep(
        tmp_path, {**SMALL, "rule": "plain", "max_shots": 500}, {"dem": "pair.dem", "max_shots": 400}
    )
    shutil.copytree(stored, sweep.out)
    shutil.copy(stored / "pair.dem", tmp_path)
    report = sweep.run(None)

    assert report["run"] == 3
    unlabelled = [row.with_edits(custom_counts=bins(row)) for row in sweep.stats()]
    assert all(row in unlabelled for row in sinter.read_stats_from_csv_files(stored / "stats.csv"))
    old = [point for point in report["points"] if point["superseded"]]
    new = [point for point in report["points"] if not point["superseded"]]
    assert sorted(point["shots"] for point in old) == [2000, 2000, 2000, 3000, 5050]
    assert sorted(point["shots"] for point in new) == [400, 500]
    assert not {point["decoder"] for point in old} & {point["decoder"] for point in new}
    assert [point["per_round"] for point in old if "file" in point] == [None], "its rounds were a guess"
    assert "earlier version" in sweep.printed
    assert (sweep.out / "report-2.json").read_bytes() == (stored / "report.json").read_bytes()
    for file in (stored / "failed_shots").iterdir():
        assert (sweep.out / "failed_shots" / file.name).read_bytes() == file.read_bytes()
    assert len(json.loads((sweep.out / "tallies.json").read_text())["open_streams"]) == 2


def test_results_of_version_2_get_more_shots_under_their_own_ids(tmp_path: Path) -> None:
    stored = ROOT / "tests" / "stored" / "sweep-v2"
    built_in = {"distance": 3, "p_bulk": 0.003, "rounds_per_shot": 10}
    sweep = Sweep(tmp_path, {**built_in, "max_shots": 700}, {"circuit": "memory.stim", "max_shots": 700})
    shutil.copytree(stored, sweep.out)
    shutil.copy(stored / "memory.stim", tmp_path)
    before = sweep.stats()
    assert sweep.run(None)["unlogged"]["shots"] == 400
    for old, new in zip(before, sweep.stats(), strict=True):
        assert (new.strong_id, new.json_metadata, new.shots) == (old.strong_id, old.json_metadata, 700)
        assert (new.decoder, bins(new)) == (old.decoder, old.custom_counts)
    for file in (stored / "failed_shots").iterdir():
        assert (sweep.out / "failed_shots" / file.name).read_bytes() == file.read_bytes()


def test_files_are_told_apart_by_their_folder_and_their_noise(tmp_path: Path, cluster_file: Path) -> None:
    def write(folder: str, chance: float) -> None:
        (tmp_path / folder).mkdir(exist_ok=True)
        (tmp_path / folder / "m.dem").write_text(f"error(0.01) D0 L0\nerror({chance}) L0\n")

    sweep = Sweep(tmp_path, {"dem": "*/m.dem", "max_shots": 4000, "rounds_per_shot": 7, "trust_rounds": True})
    write("a", 0.1)
    write("b", 0.1)
    sweep.run(None, "--cluster", cluster_file)
    write("b", 0.3)
    points = sweep.run(None, "--cluster", cluster_file)["points"]
    found = sorted((point["file"], round(point["per_shot"], 1), point["shots"]) for point in points)
    assert found == [("a/m.dem", 0.1, 4000), ("b/m.dem", 0.1, 4000), ("b/m.dem", 0.3, 4000)]
    assert len({json.dumps(stat.json_metadata) for stat in sweep.stats()}) == 3
    assert "noise_id" in sweep.printed
    for point in points:
        wanted = sinter.shot_error_rate_to_piece_error_rate(point["per_shot"], pieces=7)
        assert point["per_round"] == pytest.approx(wanted)


def test_the_rate_per_round_of_unequal_observables(tmp_path: Path, cluster_file: Path) -> None:
    (tmp_path / "m.dem").write_text(
        "error(0.01) D0\n" + 10 * "error(0.06) L0\nerror(0.03) L2\nerror(0.002) L1\n"
    )
    entry = {"dem": "m.dem", "rounds_per_shot": 10, "trust_rounds": True, "max_shots": 100000, "count": 2}
    sweep = Sweep(tmp_path, entry, seed=1)
    (point,) = sweep.run(None, "--cluster", cluster_file)["points"]
    assert point["per_shot"] > 0.5
    assert (point["flag"], point["per_round"]) == ("", pytest.approx(1 - 0.94 * 0.97 * 0.998, rel=0.03))
    assert bins(sweep.stats()[0]) == {f"L{i}": count for i, count in enumerate(point["observable_errors"])}


@pytest.mark.parametrize("keys", [{}, {"logged": True}], ids=["dealt noise", "own noise"])
def test_a_seed_repeats_a_point_whatever_its_streams_speeds(
    tmp_path: Path, cluster_file: Path, keys: dict[str, object]
) -> None:
    def errors(name: str, **slow: object) -> int:
        stream = {**SMALL, "max_shots": 9001, "count": 2, **keys}
        sweep = Sweep(tmp_path / name, stream, {**stream, **slow}, seed=3)
        (point,) = sweep.run(None, "--cluster", cluster_file)["points"]
        assert point["shots"] == 9001
        return int(point["errors"])

    assert errors("even") == errors("uneven", start_s=1)


def test_streams_without_a_clock_have_the_failed_shots_of_an_unlogged_point(
    tmp_path: Path, cluster_file: Path
) -> None:
    def failed_shots(name: str, *flags: object) -> list[str]:
        sweep = Sweep(tmp_path / name, {**SMALL, "max_shots": 1001, "count": 3}, seed=3)
        (point,) = sweep.run(None, "--save_failures", 1001, "--failures_format", "01", *flags)["points"]
        lines = [line for file in sweep.out.glob("failed_shots/*.01") for line in file.read_text().split()]
        assert len(lines) == point["errors"] > 0
        return sorted(lines)

    assert failed_shots("local") == failed_shots("logged", "--cluster", cluster_file)


def test_a_copy_of_a_running_sweep_leaves_it_alone_even_while_it_is_paused(
    tmp_path: Path, cluster_file: Path
) -> None:
    night = Sweep(tmp_path / "night", {**SMALL, "rate": 2000}, seconds=300)
    copy = Sweep(tmp_path / "copy", {**SMALL, "user": "b", "max_shots": 10})
    with running(night, None, "--cluster", cluster_file) as process:
        with paused(process.pid):
            shutil.copytree(night.out, copy.out)
            copy.run(None, "--cluster", cluster_file)
        before = night.shots()
        wait_until(lambda: night.shots() > before + 200)
        process.terminate()
        assert process.wait() == 0


@pytest.mark.parametrize("own_nodes", [False, True], ids=["on a cluster", "on its own nodes"])
def test_a_renamed_out_keeps_both_sweeps(tmp_path: Path, cluster_file: Path, own_nodes: bool) -> None:
    where = () if own_nodes else ("--cluster", cluster_file)
    first = Sweep(tmp_path, {**SMALL, "user": "first", "rate": 2000}, seconds=300)
    with running(first, None, *where) as process:
        first.out = first.out.rename(tmp_path / "old")
        second = Sweep(tmp_path, {**SMALL, "user": "second", "max_shots": 500})
        second.run(None, *where)
        before = first.shots()
        wait_until(lambda: first.shots() > before)
        process.terminate()
        assert process.wait() == 0
    assert [(stat.json_metadata["user"], stat.shots) for stat in second.stats()] == [("second", 500)]
    assert first.report()["points"][0]["shots"] == first.shots()
    assert not list(first.out.glob("sweep-nodes*"))


def test_colleagues_share_a_directory_without_harm(tmp_path: Path, make_cluster) -> None:
    cluster = make_cluster(3, "--tls")
    files = {}
    for user in ("owner", "other"):
        cluster.run("user", "add", user, "--out", tmp_path / user)
        files[user] = ("--cluster", tmp_path / user / "cluster.toml")
    cluster.run("user", "limit", "owner", "--streams", 3)
    sweep = Sweep(tmp_path, {**SMALL, "rate": 2000, "count": 3}, seconds=300)
    with running(sweep, None, *files["owner"]):
        pass
    sweep.run(None, *files["other"], "--seconds", 0.1)
    report = sweep.run(None, *files["owner"], "--seconds", 0.1)
    assert "sweep-" not in cluster.run("stream", "list").stdout

    runs = (sweep.out / "run.json").read_text()
    too_many = Sweep(tmp_path, {**SMALL, "rate": 2000, "count": 4}, seconds=1)
    for flags in (("--out", sweep.out), ("--check",)):
        refused = seamgrid("sweep", too_many.workload, *flags, *files["owner"], check=False)
        assert refused.returncode == 1
        assert " 3" in refused.stderr.splitlines()[-1]
    assert (sweep.report(), (sweep.out / "run.json").read_text()) == (report, runs)
    assert "sweep-" not in cluster.run("stream", "list").stdout


def test_a_killed_runs_errors_have_their_shots(tmp_path: Path, cluster_file: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000, "count": 2}, seconds=300)
    flags = ("--cluster", cluster_file, "--save_failures", 100000)
    with running(sweep, None, *flags):
        time.sleep(1.7)
    sweep.run(None, *flags, "--seconds", 0.1)
    saved = [
        line for file in (sweep.out / "failed_shots").iterdir() for line in file.read_text().splitlines()
    ]
    assert len(saved) == sweep.stats()[0].errors > 0


def test_tallies_that_cannot_be_saved_stay_on_the_cluster(tmp_path: Path, cluster_file: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 2000, "max_shots": 1500})
    tallies = sweep.out / "tallies.json"
    with running(sweep, None, "--cluster", cluster_file) as process:
        with paused(process.pid):
            kept = {file: file.read_bytes() for file in (tallies, sweep.out / "stats.csv")}
            tallies.unlink()
            (tallies / "in the way").mkdir(parents=True)
        assert process.wait() == 1
    shutil.rmtree(tallies)
    for file, content in kept.items():
        file.write_bytes(content)
    assert sweep.shots() < 1500
    assert sweep.run(None, "--cluster", cluster_file)["delivered"] == 0
    assert sweep.shots() == 1500


def test_a_terminal_that_stalls_or_closes_stops_nothing(tmp_path: Path, cluster_file: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000}, seconds=300, name="\x1b[31m")
    ours, theirs = pty.openpty()
    words = [PROGRAM, "sweep", sweep.workload, "--out", sweep.out, "--cluster", cluster_file]
    with subprocess.Popen(words, stdout=theirs, stderr=theirs, process_group=0) as process:
        try:
            shown = os.read(ours, 1)
            os.killpg(process.pid, signal.SIGHUP)  # It is building its models.
            wait_until(sweep.shots)
            shown += os.read(ours, 65536)
            os.write(ours, b"\x13")  # Ctrl-S
            for _ in range(3):
                before = sweep.shots()
                wait_until(lambda before=before: sweep.shots() > before)
        finally:
            os.close(ours)
            os.close(theirs)
            process.terminate()
    assert process.returncode == 0
    assert rb"\x1b[31m" in shown


def test_a_sweep_says_when_its_cluster_is_unreachable(tmp_path: Path, cluster: Cluster) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000}, seconds=300)
    log = tmp_path / "log"
    with log.open("w") as errors, running(sweep, cluster, stderr=errors) as process:
        seamgrid("down", "--dir", cluster.file.parent)
        wait_until(lambda: "is unreachable: 0 of its 3 nodes answer" in log.read_text())
        cluster.up()
        wait_until(lambda: "answers again" in log.read_text().partition("is unreachable: 0")[2])
        process.terminate()
        assert process.wait() == 0
    assert sweep.report()["unreachable_seconds"] >= 3
