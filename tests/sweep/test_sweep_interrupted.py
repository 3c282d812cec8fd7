"""Sweeps that are stopped, killed or left alone."""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import ROOT, Cluster, children, is_running, seamgrid, wait_until
from jobs import counts
from sweeping import SMALL, Sweep


def test_ctrl_c_ends_a_sweep_cleanly_and_a_hangup_does_not(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 5000, "rounds_per_shot": [10, 0]}, seconds=1000)
    with sweep.start(None) as process:
        try:
            wait_until(sweep.shots)
            os.killpg(process.pid, signal.SIGHUP)
            before = sweep.shots()
            wait_until(lambda: sweep.shots() > before)
        finally:
            os.killpg(process.pid, signal.SIGINT)
    assert process.returncode == 0
    assert sweep.report()["interrupted"]
    shots = {stat.json_metadata["rounds"]: stat.shots for stat in sweep.stats()}
    assert shots == {10: sweep.report()["by_stream"][0]["delivered"] // 10, 0: 1}


@pytest.mark.parametrize("own_nodes", [False, True], ids=["on a cluster", "on its own nodes"])
def test_a_killed_sweep_resumes_and_counts_no_shot_twice(
    tmp_path: Path, request: pytest.FixtureRequest, own_nodes: bool
) -> None:
    cluster: Cluster | None = None if own_nodes else request.getfixturevalue("cluster")
    sweep = Sweep(tmp_path, {**SMALL, "count": 4, "rate": 1000, "max_shots": 100000}, seed=1)
    for _ in range(2):
        before = sweep.shots()
        with sweep.start(cluster) as process:
            try:
                wait_until(lambda before=before: sweep.shots() > before + 500)
            finally:
                process.kill()
    saved = sweep.shots()
    acknowledged = cluster.status()["acknowledged"] if cluster else None

    report = sweep.run(cluster, "--scale", 100)
    assert sweep.shots() == 100000
    counted_before = 100000 - report["delivered"] // 10
    assert counted_before >= saved
    assert report["run"] == 3
    assert json.loads((sweep.out / "tallies.json").read_text())["open_streams"] == []
    if cluster:
        assert counted_before <= acknowledged // 10 + 400, (
            "only a second's shots may be missing from the status"
        )
        assert "sweep-" not in cluster.run("stream", "list").stdout
    else:
        assert counted_before == saved


def test_a_detached_sweep_holds_its_directory_until_it_is_stopped(tmp_path: Path, cluster: Cluster) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000}, seconds=300)
    command = ("sweep", sweep.workload, "--out", sweep.out, "--cluster", cluster.file)
    pid = int(re.findall(r"process (\d+)", seamgrid(*command, "--detach").stdout)[0])
    try:
        wait_until(sweep.shots)
        assert "another sweep" in seamgrid(*command, check=False).stderr
    finally:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid))
    assert sweep.report()["interrupted"]
    assert "0 wrong, 0 missing" in (sweep.out / "sweep.log").read_text()


def run_and_sleep(sweep: Sweep, cluster: Cluster, *flags: object) -> None:
    cluster.seal_after(2)
    with sweep.start(cluster, *flags) as process:
        try:
            wait_until(lambda: cluster.status()["acknowledged"] > 0)
            process.send_signal(signal.SIGSTOP)
            time.sleep(10)
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0


def test_a_sweep_that_slept_goes_on_after_the_nodes_seal_its_shots(tmp_path: Path, cluster: Cluster) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000, "rounds_per_shot": 8000, "count": 2, "stop_s": 8})
    run_and_sleep(sweep, cluster)
    assert sweep.shots() == 2
    assert sweep.report()["delivered"] > 16000


def test_no_seal_moves_the_shots_whose_failures_are_saved(tmp_path: Path, cluster: Cluster) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rate": 1000, "rounds_per_shot": 8000, "count": 2, "stop_s": 8})
    run_and_sleep(sweep, cluster, "--save_failures", 1)
    assert (sweep.shots(), sweep.report()["delivered"]) == (2, 16000)


def test_a_sweep_that_slept_repeats_the_counts_of_its_seed(tmp_path: Path, cluster: Cluster) -> None:
    entry = {**SMALL, "rate": 1000, "rounds_per_shot": 5000, "count": 2, "max_shots": 4}
    slept, awake = (
        Sweep(tmp_path / "slept", entry, seed=1),
        Sweep(tmp_path / "awake", {**entry, "rate": 10**5}, seed=1),
    )
    run_and_sleep(slept, cluster)
    awake.run(cluster)
    assert slept.report()["delivered"] == 20000
    assert slept.report()["defects"] == awake.report()["defects"]
    assert counts(slept.report()) == counts(awake.report())


@pytest.mark.parametrize("threads", [4, 7, 10])
def test_a_sweep_that_is_short_of_threads_runs_or_says_so(
    tmp_path: Path, cluster_file: Path, threads: int
) -> None:
    library = tmp_path / "few_threads.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests" / "few_threads.c"], check=True)
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 100, "count": 4})
    limit = {**os.environ, "LD_PRELOAD": str(library), "THREADS_LEFT": str(threads)}
    done = seamgrid(
        "sweep", sweep.workload, "--out", sweep.out, "--cluster", cluster_file, env=limit, check=False
    )
    assert (done.returncode, sweep.shots()) == (0, 100) or (
        done.returncode == 1 and "ulimit -u" in done.stderr
    )


def test_a_sweep_waits_for_no_node_of_its_own_that_was_told_to_end_too(tmp_path: Path) -> None:
    """Slurm and systemd signal every process, and kill them all soon after."""
    sweep = Sweep(tmp_path, {**SMALL, "rate": 200, "max_shots": 10**6})
    with sweep.start(None, stderr=subprocess.PIPE) as process:
        try:
            wait_until(sweep.shots)
            for pid in (*children(process.pid), process.pid):
                os.kill(pid, signal.SIGTERM)
            said = process.communicate()[1].decode()
        finally:
            process.kill()
    assert "giving up" not in said
    report = json.loads((sweep.out / "report.json").read_text())
    assert report["interrupted"]
    assert report["points"][0]["shots"] == sweep.shots()
    assert (sweep.out / "error_rates.png").exists()
    assert not list(sweep.out.glob("sweep-nodes*"))
