"""Points without a clock, which a sweep counts in its own process."""

import os
import re
import shutil
import signal
import subprocess
from itertools import count
from pathlib import Path

import stim

from harness import seamgrid, wait_until
from seamgrid import Decoder
from seamgrid.circuits import error_model, modular_memory
from sweeping import SMALL, Sweep


def test_they_need_no_nodes_and_fail_as_often_as_stims_shots(tmp_path: Path) -> None:
    shots = 60000
    sweep = Sweep(
        tmp_path, {**SMALL, "rounds_per_shot": [3, 70], "rule": "correlated", "max_shots": shots}, seed=1
    )
    # With no PATH there is no etcd.
    seamgrid("sweep", sweep.workload, "--out", sweep.out, env={**os.environ, "PATH": ""})
    report = sweep.report()
    assert (report["streams"], report["acknowledged"]) == (0, 0)
    assert report["unlogged"]["shots"] == 2 * shots
    assert report["unlogged"]["reference_rounds"] > 0
    for point in sweep.stats():
        circuit = modular_memory(distance=3, p_bulk=0.003, p_seam=0.05, rounds=point.json_metadata["rounds"])
        events, flips = circuit.compile_detector_sampler(seed=1).sample(shots, separate_observables=True)
        theirs = (
            Decoder.from_stim_circuit(circuit, enable_correlations=True).decode_batch(events) != flips
        ).sum()
        assert point.shots == shots
        assert abs(point.errors - theirs) < 5 * (point.errors + theirs) ** 0.5


def test_max_errors_is_met_exactly_whatever_the_count_and_the_cores(tmp_path: Path) -> None:
    def counted(name: str, count: int, cores: set[int]) -> tuple[int, int]:
        sweep = Sweep(tmp_path / name, {**SMALL, "count": count, "max_errors": 100}, seed=3)
        seamgrid(
            "sweep", sweep.workload, "--out", sweep.out, preexec_fn=lambda: os.sched_setaffinity(0, cores)
        )
        (point,) = sweep.stats()
        return point.shots, point.errors

    cores = os.sched_getaffinity(0)
    alone = counted("alone", 1, {min(cores)})
    assert alone[1] == 100
    assert counted("together", 50, cores) == alone


def test_a_second_run_adds_new_shots_up_to_the_new_limit_and_saves_its_failures(tmp_path: Path) -> None:
    saving = ("--save_failures", 20, "--failures_format", "01")
    for errors in (30, 30, 70):
        sweep = Sweep(tmp_path, {**SMALL, "rule": "plain", "max_errors": errors}, seed=3)
        assert sweep.run(None, *saving)["points"][0]["errors"] == errors
    model = error_model(modular_memory(distance=3, p_bulk=0.003, p_seam=0.05, rounds=10))
    first, third = (
        stim.read_shot_data_file(path=file, format="01", num_detectors=model.num_detectors, num_observables=1)
        for file in sorted((sweep.out / "failed_shots").iterdir())
    )
    assert (first != third).any()
    decoder = Decoder.from_detector_error_model(model, rule="plain")
    for saved in (first, third):
        assert (decoder.decode_batch(saved[:, :-1].copy()) != saved[:, -1:]).sum() == 20


def test_a_killed_or_interrupted_run_keeps_its_shots(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, SMALL, seconds=1000)
    for ending in (signal.SIGKILL, signal.SIGINT):
        before = sweep.shots()
        with sweep.start(None) as process:
            try:
                wait_until(lambda before=before: sweep.shots() > before)
                saved = sweep.shots()
            finally:
                process.send_signal(ending)
        assert sweep.shots() >= saved
    assert process.returncode == 0
    assert sweep.report()["interrupted"]
    assert sweep.shots() == before + sweep.report()["unlogged"]["shots"]


def test_clocked_and_logged_points_go_through_nodes_beside_them(tmp_path: Path) -> None:
    entries = [{"rate": 5000}, {"logged": True}, {}]
    sweep = Sweep(
        tmp_path, *({**SMALL, **entry, "user": f"u{k}", "max_shots": 500} for k, entry in enumerate(entries))
    )
    report = sweep.run(None)
    assert (report["streams"], report["delivered"]) == (2, 2 * 500 * 10)
    assert (report["unlogged"]["points"], report["unlogged"]["shots"]) == (1, 500)
    assert [point.shots for point in sweep.stats()] == [500] * 3


def test_the_next_run_removes_the_drafts_of_one_that_was_killed(tmp_path: Path) -> None:
    library = tmp_path / "die.so"
    source = """
        #include <signal.h>
        #include <stdlib.h>
        static int calls;
        int fsync(int file) { return ++calls == atoi(getenv("DIE_AT")) ? raise(SIGKILL) : 0; }
    """
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=source, text=True, check=True
    )
    (tmp_path / "m.dem").write_text("error(0.1) D0 L0\nerror(0.1) D0\n")
    sweep = Sweep(tmp_path, {"dem": "m.dem", "max_shots": 1000})
    own = {"tallies.json.270107", "report.json", "run.json", "stats.csv", "tallies.json"}
    for call in count(1):
        shutil.rmtree(sweep.out, ignore_errors=True)
        sweep.out.mkdir()
        (sweep.out / "tallies.json.270107").write_text("The user's backup.")
        without_plots = {**os.environ, "SEAMGRID_PYTHON": "/bin/true"}
        dying = {**without_plots, "LD_PRELOAD": str(library), "DIE_AT": str(call)}
        ended = seamgrid("sweep", sweep.workload, "--out", sweep.out, env=dying, check=False)
        seamgrid("sweep", sweep.workload, "--out", sweep.out, env=without_plots)
        names = {file.name for file in sweep.out.iterdir()}
        assert {name for name in names if not re.fullmatch(r".*toml|report-1.json", name)} == own
        assert sweep.shots() == 1000
        if ended.returncode == 0:
            break
    assert call > 10


def test_a_long_comparison_holds_up_no_end(tmp_path: Path) -> None:
    long_shot = {"distance": 15, "p_bulk": 0.005, "rounds_per_shot": 15_000, "core": 0, "max_shots": 1}
    unlogged = Sweep(tmp_path, long_shot).run(None)["unlogged"]
    assert (unlogged["shots"], unlogged["reference_rounds"]) == (1, 0)
