"""A sweep neither harms another's run, nor takes that run's shots for more than they are."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import ROOT, Cluster, paused, seamgrid, wait_until
from sweeping import SMALL, Sweep

CLOCKED = {**SMALL, "rate": 1000, "count": 2}


def as_a_clone(folder: Path) -> dict[str, str]:
    library = folder / "clone.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/cloned_machine.c"], check=True)
    (folder / "boot_id").write_text("another")
    return os.environ | {"LD_PRELOAD": str(library), "CLONES_BOOT_ID": str(folder / "boot_id")}


def streams_of(cluster: Cluster) -> set[str]:
    return {word for word in cluster.run("stream", "list").stdout.split() if "sweep-" in word}


def test_a_clone_of_the_disk_spares_the_running_originals_streams(tmp_path: Path, cluster: Cluster) -> None:
    """The clone gets the very directory, for its inode, and its changes are then undone."""
    sweep = Sweep(tmp_path, CLOCKED, seconds=900)
    with sweep.start(cluster, "--plots=false") as original:
        try:
            wait_until(sweep.shots)
            with paused(original.pid):
                streams = streams_of(cluster)
                shutil.copytree(sweep.out, tmp_path / "disk")
                assert (
                    sweep.start(cluster, "--plots=false", "--seconds", 0.1, env=as_a_clone(tmp_path)).wait()
                    == 0
                )
                shutil.copytree(tmp_path / "disk", sweep.out, dirs_exist_ok=True)
                assert streams_of(cluster) == streams != set()
        finally:
            original.terminate()
    assert original.returncode == 0


def test_after_a_reboot_a_runs_streams_stay_until_its_user_says_that_it_has_ended(
    tmp_path: Path, cluster: Cluster
) -> None:
    """A run after a reboot sees just what a clone sees."""
    sweep = Sweep(tmp_path, CLOCKED, seconds=900)
    with sweep.start(cluster) as first:
        try:
            wait_until(sweep.shots)
            shutil.copytree(sweep.out, tmp_path / "disk")  # What the power loss leaves.
            saved = sweep.shots()
            wait_until(lambda: sweep.shots() > saved + 1000)  # Now the cursors have more.
        finally:
            first.kill()
    shutil.copytree(tmp_path / "disk", sweep.out, dirs_exist_ok=True)
    streams, rebooted = streams_of(cluster), as_a_clone(tmp_path)
    Sweep(tmp_path, {**CLOCKED, "max_shots": 1})  # It draws no more.

    def run_again(*flags: str) -> subprocess.CompletedProcess[str]:
        words = ("sweep", sweep.workload, "--out", sweep.out, "--cluster", cluster.file, "--plots=false")
        return seamgrid(*words, *flags, env=rebooted, check=False)

    second = run_again()
    assert (second.returncode, streams_of(cluster)) == (0, streams)
    assert len(streams) == 2
    (advice,) = re.findall(r"`(--ended \w+)`", second.stderr)
    assert "has no run with the tag" in run_again("--ended", "typo").stderr
    assert streams_of(cluster) == streams

    shots = sweep.shots()
    Sweep(tmp_path, {**CLOCKED, "distance": 4, "max_shots": 2})
    for _ in range(2):
        third = run_again(*advice.split())
        assert (third.returncode, streams_of(cluster)) == (0, set())
        assert "--ended" not in third.stderr
    assert sum(point["shots"] for point in sweep.report()["points"]) == sweep.shots() > shots + 2


@pytest.mark.parametrize("wanted", [3000, 5000])
def test_rows_with_the_coming_runs_noise_stop_no_point_early(tmp_path: Path, wanted: int) -> None:
    def run(name: str, **keys: object) -> Sweep:
        sweep = Sweep(tmp_path / name, SMALL | keys, seed=1)
        sweep.run(None, "--plots=false")
        return sweep

    run("theirs", max_shots=2000)
    rows = (run("theirs", max_shots=4000).out / "stats.csv").read_text()
    with (run("ours", distance=5, max_shots=1).out / "stats.csv").open("a") as stats:
        stats.write(rows.partition("\n")[2])
    assert run("ours", max_shots=wanted).shots() == 1 + max(wanted, 4000)
