"""A sweep's disk, cache, folder and limits may be odd, and its counts are still saved."""

import json
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Callable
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


def checked(sweep: Sweep, cluster_file: Path) -> subprocess.CompletedProcess[str]:
    """The first `--check` that reaches the cluster, which has only 2 s to answer each."""
    tries = []

    def reaches_it() -> bool:
        tries.append(seamgrid("sweep", sweep.workload, "--check", "--cluster", cluster_file, check=False))
        return "the cluster is unreachable" not in tries[-1].stderr

    wait_until(reaches_it)
    return tries[-1]


def test_check_compares_the_models_with_the_users_limit(tmp_path: Path, cluster: Cluster) -> None:
    stream = {"user": "ada", "distance": 21, "p_bulk": [0.001, 0.002, 0.003, 0.004], "rounds_per_shot": 10}
    sweep = Sweep(tmp_path, {**stream, "max_shots": 5})
    assert checked(sweep, cluster.file).returncode == 0
    cluster.run("user", "limit", "ada", "--model_mib", 1)
    assert "--model_mib" in checked(sweep, cluster.file).stderr


def test_check_and_the_nodes_agree_on_models_in_several_cells(
    tmp_path: Path, make_cluster: Callable[..., Cluster]
) -> None:
    """Together they take a little more than the limit, and each cell has about half."""
    cluster = make_cluster(6, "--replicas", 3)
    cluster.run("user", "limit", "ada", "--model_mib", 1)
    noises = [0.001 + point * 1e-5 for point in range(12)]
    stream = {"user": "ada", "distance": 5, "p_bulk": noises, "rounds_per_shot": 9, "rate": 100}
    sweep = Sweep(tmp_path, {**stream, "max_shots": 2})
    assert checked(sweep, cluster.file).returncode == sweep.start(cluster, "--plots=false").wait()


def test_check_compares_the_windows_with_the_users_room(tmp_path: Path, cluster: Cluster) -> None:
    stream = {"user": "ada", "distance": 15, "p_bulk": 0.003, "rounds_per_shot": 45, "rate": 100}
    one, many = (Sweep(tmp_path / str(n), {**stream, "count": n}, seconds=2) for n in (1, 100))
    assert checked(many, cluster.file).returncode == 0
    cluster.run("user", "limit", "ada", "--unread_mib", 1)
    assert checked(one, cluster.file).returncode == 0
    assert "--unread_mib" in checked(many, cluster.file).stderr


@pytest.mark.parametrize(
    ("rules", "fits"),
    [
        ({"max_shots": 2700}, False),
        ({"max_shots": 900}, True),
        ({"max_shots": 2700, "stop_s": 10}, True),
        ({"max_shots": 2700, "max_errors": 1}, True),
    ],
)
def test_check_counts_streams_that_their_clock_keeps_open(
    tmp_path: Path, rules: dict[str, int], fits: bool
) -> None:
    """The first 3,000 streams make 30 shots a second, and 4,096 may be open."""
    first = {**SMALL, "count": 3000, "rate": 0.1, **rules}
    later = {**SMALL, "basis": "X", "count": 3000, "rate": 1, "start_s": 60, "stop_s": 61}
    result = seamgrid("sweep", Sweep(tmp_path, first, later).workload, "--check", check=False)
    assert (result.returncode == 0, "6000 streams at once" in result.stderr) == (fits, not fits)


def test_check_counts_no_streams_that_start_after_the_end(tmp_path: Path) -> None:
    first = {**SMALL, "count": 200, "rate": 1, "max_shots": 10**6}
    workload = Sweep(tmp_path, first, {**first, "basis": "X", "count": 4000, "start_s": 3600}).workload
    seamgrid("sweep", workload, "--check", "--seconds", 3)
    assert "4200 streams" in seamgrid("sweep", workload, "--check", "--seconds", 4000, check=False).stderr


def test_check_refuses_a_revoked_user_and_not_a_cluster_that_is_down(
    tmp_path: Path, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(1, "--tls", "--units", 1)
    cluster.run("user", "add", "ada", "--out", tmp_path / "ada")
    sweep, file = Sweep(tmp_path, {**SMALL, "max_shots": 10}), tmp_path / "ada/cluster.toml"
    assert checked(sweep, file).returncode == 0
    cluster.run("user", "revoke", "ada")
    refused = checked(sweep, file)
    assert (refused.returncode, "revoked" in refused.stderr) == (1, True)
    cluster.down()
    assert "unreachable" in seamgrid("sweep", sweep.workload, "--check", "--cluster", file).stderr


def test_a_detached_sweep_runs_without_standard_input(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 1000})
    words = [PROGRAM, "sweep", sweep.workload, "--out", sweep.out, "--detach"]
    subprocess.run(["sh", "-c", 'exec "$@" <&-', "sh", *words], check=True)
    log = sweep.out / "sweep.log"
    wait_until(lambda: "The results are in" in log.read_text() or "seamgrid: " in log.read_text())
    assert sweep.report()["points"][0]["shots"] == 1000


FAILING_OUTPUT = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>

int fflush(FILE* file) {
  if (file != stdout || strcmp(program_invocation_short_name, "seamgrid") != 0) return fflush_unlocked(file);
  errno = EIO;
  return EOF;
}
"""


def test_output_that_a_failing_disk_refuses_fails_the_command(tmp_path: Path) -> None:
    library = tmp_path / "disk.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=FAILING_OUTPUT, text=True, check=True
    )
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 10})
    words = [PROGRAM, "sweep", sweep.workload, "--out", sweep.out]
    environment = os.environ | {"LD_PRELOAD": str(library)}
    with (tmp_path / "output").open("w") as output:
        done = subprocess.run(
            words, stdout=output, stderr=subprocess.PIPE, text=True, env=environment, check=False
        )
    assert (done.returncode, "can't write to standard output" in done.stderr) == (1, True)
