"""Sweeps as users run them."""

import json
import shlex
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Cluster, seamgrid
from seamgrid._core import DEFAULT_RULE, RULE_VERSION
from seamgrid.circuits import modular_memory
from sweeping import SMALL, Sweep


def test_a_sweep_on_its_own_nodes_writes_everything_and_leaves_nothing_else(tmp_path: Path) -> None:
    clocked = {**SMALL, "user": "ann", "rate": 2000}
    sweep = Sweep(
        tmp_path,
        {**clocked, "distance": [3, 4], "p_bulk": [0.002, 0.003], "rounds_per_shot": "5d", "count": 2},
        {**clocked, "rounds_per_shot": 0},
        {**clocked, "rounds_per_shot": 1, "modules": [1, 1], "p_seam": 0, "basis": "X"},
        name="small $ sweep",
        seconds=100,
    )
    report = sweep.run(None, "--seconds", 3, "--scale", 0.5)

    assert report["due"] == 10 * 3000
    assert report["rounds_per_s"] == pytest.approx(report["delivered"] / 3)
    assert 0 < report["lag_ms"]["p50"] <= report["lag_ms"]["p99"] <= report["worst_stream_lag_p99_ms"]
    assert report["lag_ms"]["max"] <= report["age_ms"]["max"]
    assert 0 < report["ack_ms"]["p50"] <= report["ack_ms"]["max"]
    assert report["reference_sample"]["rounds"] > 0
    assert min(report["cpu_seconds"].values()) > 0
    assert {"refused", "defects_per_s", "backlog_slope", "multi_unit_share"} <= report.keys()
    wanted = {
        "user": "ann",
        "d": 4,
        "modules": "2x1",
        "rounds": 20,
        "p_bulk": 0.003,
        "p_seam": 0.05,
        "basis": "Z",
    }
    (point,) = (stat for stat in sweep.stats() if stat.json_metadata == wanted)
    assert point.decoder == f"seamgrid-{DEFAULT_RULE}-{RULE_VERSION}"
    assert 0 < point.errors < point.shots <= 300
    assert "endless" in sweep.printed
    files = "error_rates.png report.json run.json stats.csv tallies.json timeline.png workload.toml"
    assert sorted(path.name for path in sweep.out.iterdir() if path.name != "analysis") == files.split()

    manual = (ROOT / "docs" / "sweeps.md").read_text()
    plot = manual[manual.index("sinter plot") :].split("```")[0].replace("results/", "out/")
    subprocess.run(
        f"{shlex.quote(str(Path(sys.executable).parent))}/{plot}",
        shell=True,
        cwd=sweep.out.parent,
        check=True,
    )
    assert (sweep.out.parent / "plot.png").exists()


def test_a_node_with_many_units_serves_a_sweep(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(1, "--units", 13)  # Its pool gets a thread of its own.
    clocked = {**SMALL, "rate": 2000, "count": 2}
    report = Sweep(tmp_path / "sweep", clocked, {**clocked, "rounds_per_shot": 0}, seconds=2).run(cluster)
    assert report["delivered"] == report["acknowledged"] > 0
    assert len(cluster.node(0)["unit_pids"]) == 13


def test_a_user_without_a_home_can_build_models(tmp_path: Path) -> None:
    result = seamgrid(
        "sweep",
        Sweep(tmp_path, SMALL, seconds=1).workload,
        "--check",
        env={"SEAMGRID_PYTHON": sys.executable},
    )
    assert "XDG_CACHE_HOME" in result.stderr


def test_stop_rules_hold_for_the_point_and_across_runs(tmp_path: Path, cluster: Cluster) -> None:
    def shots_and_errors(shots: int) -> list[tuple[int, int]]:
        by_shots = {**SMALL, "user": "a", "count": 3, "max_shots": shots}
        sweep = Sweep(tmp_path, by_shots, {**SMALL, "user": "b", "count": 2, "max_errors": 200})
        return [(point["shots"], point["errors"]) for point in sweep.run(cluster)["points"]]

    first, second = shots_and_errors(1234), shots_and_errors(5000)
    assert (first[0][0], second[0][0]) == (1234, 5000)
    assert 200 <= first[1][1] < 600
    assert second[1] == first[1]


def test_the_recorded_seed_repeats_a_run_and_a_second_run_gets_new_noise(
    tmp_path: Path, cluster: Cluster
) -> None:
    stream = {**SMALL, "rule": ["plain", "correlated"], "max_shots": 3000}
    first = Sweep(tmp_path / "first", stream)
    report = first.run(cluster)
    seed = json.loads((first.out / "run.json").read_text())["runs"][0]["seed"]
    again = Sweep(tmp_path / "again", stream, seed=seed).run(cluster)
    assert (again["defects"], again["points"]) == (report["defects"], report["points"])

    more = Sweep(tmp_path / "first", {**stream, "max_shots": 6000}, seed=seed).run(cluster)
    assert more["delivered"] == report["delivered"]
    assert [part["defects"] for part in more["by_stream"]] != [
        part["defects"] for part in report["by_stream"]
    ]


def test_bursts_late_starts_and_stalled_consumers(tmp_path: Path, cluster: Cluster) -> None:
    clocked = {**SMALL, "rate": 1000}
    users = Sweep(
        tmp_path,
        {**clocked, "user": "bursty", "burst": {"every_s": 2, "for_s": 0.5, "factor": 5}},
        {**clocked, "user": "late", "start_s": 6, "stop_s": 6.505},
        {**clocked, "user": "never", "start_s": 100},
        {**clocked, "user": "asleep", "consumer_stall": {"at_s": 0, "for_s": 1000}},
        seconds=8,
    ).run(cluster)["users"]
    assert {user: users[user]["due"] for user in users} == {
        "bursty": 16000,
        "late": 510,
        "never": 0,
        "asleep": 8000,
    }
    assert users["asleep"]["lag_ms"]["max"] > 7900


def test_stim_files_are_found_beside_the_workload(tmp_path: Path, cluster: Cluster) -> None:
    circuit = modular_memory(distance=3, rounds=12, p_bulk=0.004)
    name = 'my "circuit", v2.stim'
    (tmp_path / name).write_bytes(b"\xef\xbb\xbf" + str(circuit).replace("\n", "\r\n").encode())
    (tmp_path / "one.dem").write_text("error(0.1) D0 L0\nerror(0.3) D0\n")
    sweep = Sweep(tmp_path, {"circuit": name, "max_shots": 100}, {"dem": "one.dem", "max_shots": 40000})
    sweep.run(cluster)
    stats = {stat.json_metadata["file"]: stat for stat in sweep.stats()}
    assert (stats[name].shots, stats[name].json_metadata["rounds"]) == (100, None)
    assert stats["one.dem"].errors == pytest.approx(4000, abs=300)


@pytest.mark.parametrize("example", sorted((ROOT / "examples").glob("*.toml")), ids=lambda path: path.name)
def test_the_examples_pass_the_check(example: Path) -> None:
    assert "can run" in seamgrid("sweep", example, "--check").stderr


@pytest.mark.parametrize(
    ("stream", "complaint"),
    [
        ({"distanse": 3}, "workload.toml:3: "),
        ({"user": "two\nlines", **SMALL}, "workload.toml:3: "),
        ({"circuit": "bad.stim"}, "bad.stim"),
        ({"dem": "bad.dem"}, "bad.dem: line 2"),
        ({"dem": "blind.dem"}, "blind.dem has no observable"),
        (
            {**SMALL, "rounds_per_shot": 10**8, "core": 0},
            "distance 3: 100000000 rounds of this model are too many",
        ),
        ({**SMALL, "count": 4097, "logged": True}, "4097 streams at once, and the cluster allows 4096"),
        ({"dem": "\x1b[2J.dem"}, r"\x1b[2J.dem, which is no file"),
    ],
)
def test_the_check_names_mistakes(tmp_path: Path, stream: dict[str, object], complaint: str) -> None:
    (tmp_path / "bad.stim").write_text("H 0\nNOT_A_GATE 1\n")
    (tmp_path / "bad.dem").write_text("error(0.1) D0\nerror(2) D1\n")
    (tmp_path / "blind.dem").write_text("error(0.1) D0\n")
    result = seamgrid("sweep", Sweep(tmp_path, stream, seconds=1).workload, "--check", check=False)
    assert result.returncode == 1
    assert complaint in result.stderr
    assert "Traceback" not in result.stderr


def test_each_stage_is_printed_beside_its_floor(tmp_path: Path) -> None:
    workload = Sweep(tmp_path, {**SMALL, "rate": 2000}).workload
    words = [sys.executable, ROOT / "bench" / "stages.py", workload, "--seconds", "5", "--program", PROGRAM]
    output = subprocess.run(words, capture_output=True, text=True, check=True).stdout
    lines = output.partition(" ratio\n")[2].splitlines()  # On a busy machine, a warning comes first.
    *stages, total = ([float(word) for word in line.split()[-3:]] for line in lines if line[0] != " ")
    assert len(stages) == 4
    assert all(cost > 0 and floor > 0 for cost, floor, _ in stages)
    assert total[0] == pytest.approx(sum(cost for cost, _, _ in stages), abs=0.3)
