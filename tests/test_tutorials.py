"""Runs the commands of the tutorials and of the recipe for Slurm, as they are written."""

import json
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import sinter

from harness import ROOT, free_address, seamgrid
from sweeping import SMALL, Sweep

SEEDED = 'seamgrid() { [ "$1" != sweep ] || set -- "$@" --seed 1; command seamgrid "$@"; }\n'


def blocks(page: str, language: str) -> list[str]:
    return re.findall(f"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


def run(script: str, directory: Path, **variables: str) -> str:
    """In the environment that has the package, as after `source bin/activate`."""
    path = os.pathsep.join([str(directory / "bin"), str(Path(sys.executable).parent), os.environ["PATH"]])
    environment = os.environ | {"PATH": path} | variables
    result = subprocess.run(
        ["bash", "-ec", script], cwd=directory, env=environment, capture_output=True, text=True, timeout=900
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def assert_headings_shown(page: str, printed: str) -> None:
    (shown,) = blocks(page, "text")
    for table in shown.split("\n\n"):
        assert table.splitlines()[0].split() in [line.split() for line in printed.splitlines()]


def test_a_seams_threshold(tmp_path: Path) -> None:
    page = "tutorials/threshold.md"
    (workload,) = blocks(page, "toml")
    assert len(workload.splitlines()) <= 10
    (tmp_path / "seam.toml").write_text(workload)
    assert_headings_shown(page, run(SEEDED + "".join(blocks(page, "sh")), tmp_path))
    fits = json.loads((tmp_path / "fits.json").read_text())
    (threshold,) = fits["thresholds"]
    assert 0.13 < threshold["low"] < threshold["value"] < threshold["high"] < 0.155
    assert fits["suppression"][0]["low"] > 1.5
    assert all(point["errors"] == 4000 or point["shots"] == 100_000 for point in fits["points"])
    assert {"against_noise.pdf", "against_distance.pdf"} < set(os.listdir(tmp_path / "results/analysis"))


def test_your_own_circuits(tmp_path: Path) -> None:
    page = "tutorials/own-circuits.md"
    assert_headings_shown(page, run(SEEDED + "".join(blocks(page, "sh")), tmp_path))
    folder = tmp_path / "examples/own-circuits"
    (shown,) = blocks(page, "toml")
    assert tomllib.loads(shown)["streams"] == tomllib.loads((folder / "sweep.toml").read_text())["streams"]
    fits = json.loads((folder / "figures/analysis.json").read_text())
    (threshold,) = (fit for fit in fits["thresholds"] if "seamgrid" in fit["of"])
    assert 0.007 < threshold["low"] < threshold["high"] < 0.009
    assert sum(point["decoder"] == "pymatching" for point in fits["points"]) == len(fits["discards"]) == 18
    assert (folder / "results/analysis/against_discards.pdf").exists()


def test_examples_never_replace_a_users_files(tmp_path: Path) -> None:
    (tmp_path / "demo.toml").write_text("mine")
    seamgrid("examples", tmp_path)
    assert (tmp_path / "demo.toml").read_text() == "mine"
    assert (tmp_path / "threshold.toml").read_text() == (ROOT / "examples/threshold.toml").read_text()


# Stand-ins for Slurm, whose machines are three loopback addresses.
SLURM = {
    "scontrol": 'tr , "\\n" <<<"$3"',
    "srun": """
        log=$(printf '%s\\n' "$@" | sed -n 's/^--output=//p')
        while [[ $1 = --* ]]; do shift; done
        for id in 0 1 2; do
          SLURM_PROCID=$id "$@" >"${log/\\%t/$id}" 2>&1 &
          echo $! >>tasks
        done
        wait""",
    "scancel": "xargs kill <tasks",
}


def test_a_cluster_in_a_slurm_allocation(tmp_path: Path) -> None:
    for folder in ("bin", "scratch"):
        (tmp_path / folder).mkdir()
    for name, script in SLURM.items():
        (tmp_path / "bin" / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    Sweep(tmp_path, {**SMALL, "max_shots": 3000}, {**SMALL, "distance": 4, "rate": 2000, "max_shots": 100})
    hosts = ",".join(free_address().split(":")[0] for _ in range(3))
    port = next(p for p in iter(lambda: int(free_address().split(":")[1]), None) if 20000 <= p < 30000)
    job = str((port - 20000) // 5)
    variables = {"SLURM_JOB_ID": job, "SLURM_JOB_NODELIST": hosts, "TMPDIR": str(tmp_path / "scratch")}
    two_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    run(
        f"seamgrid examples; taskset -c {two_cores} examples/slurm.sh workload.toml results",
        tmp_path,
        **variables,
    )
    rows = sinter.read_stats_from_csv_files(tmp_path / "results/stats.csv")
    assert sorted(row.shots for row in rows) == [100, 3000]
    assert not os.listdir(tmp_path / "scratch")

    gone = seamgrid(
        "status", "--cluster", tmp_path / f"seamgrid-{job}/cluster.toml", "--wait_s", 0.5, check=False
    )
    assert gone.returncode == 1


def test_slurm_gives_every_machine_every_stream(tmp_path: Path) -> None:
    for name, script in {
        "scontrol": SLURM["scontrol"],
        "seamgrid": "exit 1",
    }.items():  # It ends with the file.
        (tmp_path / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (tmp_path / name).chmod(0o755)
    variables = {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "1",
        "SLURM_JOB_NODELIST": "a,b,c,d,e,f,g",
    }
    words = [ROOT / "examples/slurm.sh", "workload.toml", "results"]
    subprocess.run(words, cwd=tmp_path, env=os.environ | variables, check=False)
    written = tomllib.loads((tmp_path / "seamgrid-1/cluster.toml").read_text())
    assert len(written["nodes"]) == 7
    assert "replicas" not in written
