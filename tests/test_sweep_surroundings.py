"""A sweep's disk, cache, folder and limits may be odd, and its counts are still saved."""

import json
import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import PROGRAM, Cluster, paused, seamgrid, wait_until
from sweeping import SMALL, Sweep


def test_failed_shots_that_do_not_fit_leave_no_torn_file(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 100000})
    seamgrid("sweep", sweep.workload, "--check")

    def limit_files() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (300001, 300001))

    with sweep.start(None, "--save_failures", 100000, preexec_fn=limit_files) as process:
        assert process.wait() == 1
    assert sweep.shots() == 100000
    (file,) = (sweep.out / "failed_shots").iterdir()
    (run,) = json.loads((sweep.out / "tallies.json").read_text())["open_runs"].values()
    assert [file.stat().st_size] == [saved["bytes"] for saved in run["failed_shots"].values()]


def test_a_sweep_outlives_its_cache(tmp_path: Path) -> None:
    cache = tmp_path / "cache"
    python = tmp_path / "python"  # It deletes the cache whenever a model is built.
    python.write_text(f'#!/bin/sh\nrm -rf "{cache}"\nexec "{sys.executable}" "$@"\n')
    python.chmod(0o755)
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 10})
    environment = {**os.environ, "XDG_CACHE_HOME": str(cache), "SEAMGRID_PYTHON": str(python)}
    seamgrid("sweep", sweep.workload, "--out", sweep.out, env=environment)
    assert sweep.shots() == 10


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
@pytest.mark.parametrize("room", ["size=4k", "nr_inodes=1"])
def test_a_sweep_runs_with_a_full_disk_under_its_cache(tmp_path: Path, room: str) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 10})
    script = f"""
        mkdir disk && mount -t tmpfs -o {room} none disk || exit
        XDG_CACHE_HOME=$PWD/disk TMPDIR=$PWD/disk "$0" sweep workload.toml --out out
    """
    subprocess.run(["unshare", "--mount", "bash", "-c", script, PROGRAM], cwd=tmp_path, check=True)
    assert sweep.shots() == 10


def test_a_sweep_runs_where_names_are_not_utf8(tmp_path: Path) -> None:
    name = os.fsdecode("résultats".encode("latin-1"))
    sweep = Sweep(tmp_path / name, {"dem": "*.dem", "max_shots": 10})
    (tmp_path / name / f"{name}.dem").write_text("error(0.1) D0 L0\nerror(0.1) D0\n")
    seamgrid("sweep", sweep.workload, "--out", sweep.out, errors="replace")
    assert [(stat.json_metadata["file"], stat.shots) for stat in sweep.stats()] == [
        ("r\ufffdsultats.dem", 10)
    ]


def test_signals_that_come_together_are_one_request(tmp_path: Path, cluster_file: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 2000, "count": 4}, seconds=300)
    with sweep.start(None, "--cluster", cluster_file, stdout=subprocess.DEVNULL) as process:
        wait_until(sweep.shots)
        with paused(process.pid):  # Two of one kind would merge.
            process.send_signal(signal.SIGINT)
            process.send_signal(signal.SIGTERM)
        assert process.wait() == 0
    assert json.loads((sweep.out / "tallies.json").read_text())["open_streams"] == []


def test_check_compares_the_models_with_the_users_limit(tmp_path: Path, cluster: Cluster) -> None:
    stream = {"user": "ada", "distance": 21, "p_bulk": [0.001, 0.002, 0.003, 0.004], "rounds_per_shot": 10}
    sweep = Sweep(tmp_path, {**stream, "max_shots": 5})
    cluster.run("sweep", sweep.workload, "--check")
    cluster.run("user", "limit", "ada", "--model_mib", 1)
    assert "--model_mib" in cluster.run("sweep", sweep.workload, "--check", check=False).stderr
