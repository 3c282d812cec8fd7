"""Each task gets its own counts, whole, whatever else was asked in this call or in earlier ones."""

import math
import os
import random
import signal
import subprocess
import sys
import types
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
import sinter
import stim

import seamgrid
from harness import children, is_running, kill, release, wait_until
from harness import seamgrid as command
from results.test_analysis_identity import write
from seamgrid._merge import read_points
from seamgrid.circuits import modular_memory
from seamgrid.sinter import SinterDecoder, decoders
from sweep.test_collect import CIRCUIT, TWO_CODES
from sweeping import Sweep


def vote(p: float) -> stim.Circuit:
    """A code of three bits."""
    checks = "DETECTOR(0) rec[-1] rec[-2]\nDETECTOR(1) rec[-2] rec[-3]"
    return stim.Circuit(f"X_ERROR({p}) 0 1 2\nM 0 1 2\n{checks}\nOBSERVABLE_INCLUDE(0) rec[-1]")


def exact(p: float) -> float:
    return 3 * p**2 - 2 * p**3


def on_file(folder: Path, p: float, name: str = "a.stim", **more: Any) -> sinter.Task:
    (folder / str(p)).mkdir(exist_ok=True)
    vote(p).to_file(folder / str(p) / name)
    return sinter.Task(circuit_path=folder / str(p) / name, **more)


def is_near(count: int, shots: int, rate: float) -> bool:
    return abs(count - shots * rate) <= 5 * math.sqrt(shots * rate)


@pytest.fixture
def with_workers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("seamgrid._versus._LEAST_SECONDS", 1e-9)
    monkeypatch.setattr("seamgrid._versus.usable_cores", lambda: 2)


@pytest.mark.filterwarnings("ignore:.* has only")
@pytest.mark.parametrize("seed", range(4))
def test_results_depend_on_no_order_name_or_earlier_call(tmp_path: Path, seed: int) -> None:
    draw = random.Random(seed)
    for call in range(1, 5):
        noises = draw.choices([0.05, 0.1, 0.2], k=draw.randint(1, 6))
        tasks = []
        for p in noises:
            more = {
                "decoder": draw.choice([None, None, "plain", "correlated"]),
                "json_metadata": draw.choice([None, {"d": 3}, {"p": p}]),
                "postselection_mask": draw.choice([None, None, np.array([1], np.uint8)]),
            }
            name = draw.choice(["", "a.stim", "a.stim", "b.stim"])
            tasks.append(on_file(tmp_path, p, name, **more) if name else sinter.Task(circuit=vote(p), **more))
        rules = draw.sample(["plain", "correlated", "accurate"], draw.randint(1, 3))
        rows = seamgrid.collect(
            tasks, decoders=rules, max_shots=50_000 * call, seed=seed, out=tmp_path / "out"
        )
        asked = [
            (task, p, rule)
            for task, p in zip(tasks, noises, strict=True)
            for rule in ([task.decoder] if task.decoder else rules)
        ]
        assert len({row.strong_id for row in rows}) == len(rows) == len(asked)
        for row, (task, p, rule) in zip(rows, asked, strict=True):
            assert (row.decoder, row.json_metadata) == (f"seamgrid-{rule}-2", task.json_metadata)
            is_masked = task.postselection_mask is not None
            assert row.shots >= 50_000
            assert is_near(row.errors, row.shots, p**2 if is_masked else exact(p))
            assert is_near(row.discards, row.shots, 2 * p * (1 - p) * is_masked)


def test_a_namesake_in_the_directory_is_no_tasks_result(tmp_path: Path) -> None:
    for p in (0.01, 0.05):
        tasks = [on_file(tmp_path, p, json_metadata={"p": p})]
        (row,) = seamgrid.collect(tasks, max_shots=100_000, seed=1, out=tmp_path / "out")
        assert is_near(row.errors, 100_000, exact(p))
        (estimate,) = seamgrid.estimate(tasks, max_relative_error=0.1, seed=1, out=tmp_path / "out")
        assert estimate.per_shot
        assert estimate.per_shot.value == pytest.approx(exact(p), rel=0.5)


@pytest.mark.parametrize(
    "calls", [[[0], [1], [0, 1], [1, 0], [1]], [[0, 1], [0], [1]], [[0], [1, 0], [1]]], ids=str
)
def test_a_task_keeps_its_count_as_namesakes_come_and_go(tmp_path: Path, calls: list[list[int]]) -> None:
    tasks = [on_file(tmp_path, p, json_metadata={"d": 3}) for p in (0.1, 0.2)]
    first: dict[int, sinter.TaskStats] = {}
    for call in calls:
        rows = seamgrid.collect([tasks[i] for i in call], max_shots=1000, out=tmp_path / "out")
        assert rows == [first.setdefault(i, row) for i, row in zip(call, rows, strict=True)]
    command("explain", tmp_path / "out", "--point", first[0].strong_id)


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 1)])
def test_so_does_a_task_that_the_fourth_release_counted(tmp_path: Path, before: int, after: int) -> None:
    tasks = [on_file(tmp_path, p, json_metadata={"d": 3}) for p in (0.1, 0.2)]
    code = (
        "import seamgrid, sinter, sys; tasks = [sinter.Task(circuit_path=p, json_metadata={'d': 3}) "
        "for p in sys.argv[1:]]; seamgrid.collect(tasks, max_shots=1000, out='out')"
    )
    environment = {key: value for key, value in os.environ.items() if key != "SEAMGRID_PYTHON"}
    words = [
        release("c689fd7a") / ".venv/bin/python",
        "-c",
        code,
        *(task.circuit_path for task in tasks[:before]),
    ]
    subprocess.run(words, cwd=tmp_path, env=environment, check=True)
    assert seamgrid.collect(tasks[:after], max_shots=10, out=tmp_path / "out")[0].shots == 1000


@pytest.mark.parametrize("name", ["tasks.toml", "alone.toml", "results"])
def test_a_circuit_may_have_any_name(tmp_path: Path, name: str) -> None:
    rows = seamgrid.collect([on_file(tmp_path, 0.1, name)], decoders=["plain", "vacuous"], max_shots=100)
    assert [row.shots for row in rows] == [100, 100]


@pytest.mark.parametrize(
    "metadata", [{"a": "x" * 70_000, "b": "y" * 70_000}, {"seconds_left": "few"}], ids=["long", "key"]
)
def test_no_metadata_costs_a_sweep_its_counts(tmp_path: Path, metadata: dict[str, str]) -> None:
    (row,) = seamgrid.collect(
        [sinter.Task(circuit=vote(0.1), json_metadata=metadata)], max_shots=100, out=tmp_path
    )
    assert (tmp_path / "stats.csv").stat().st_size < 128 << 10, "sinter reads no longer field"
    assert (row.shots, row.json_metadata) == (100, metadata)


def test_each_key_of_long_metadata_is_checked_only_a_few_times(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("seamgrid._core.check_metadata", check := Mock(wraps=seamgrid._core.check_metadata))
    metadata = {f"key {i}": "x" * 30 for i in range(4000)}
    (row,) = seamgrid.collect([sinter.Task(circuit=vote(0.1), json_metadata=metadata)], max_shots=100)
    assert row.json_metadata == metadata
    assert 4000 < sum(call.args[0].count("key ") for call in check.call_args_list) < 20 * 4000


def test_a_channel_may_sum_to_one() -> None:
    circuit = stim.Circuit()
    circuit.append("PAULI_CHANNEL_2", [3, 4], [1 / 15] * 15)
    assert seamgrid.collect([sinter.Task(circuit=circuit + vote(0.1))], max_shots=100)[0].shots == 100


def test_a_sweep_whose_counts_nobody_can_get_ends(tmp_path: Path) -> None:
    code = (
        "import seamgrid, sinter, sys; seamgrid.collect([sinter.Task(circuit_path=sys.argv[1])], seconds=900)"
    )
    words = [sys.executable, "-c", code, on_file(tmp_path, 0.1).circuit_path]
    with subprocess.Popen(words, env=os.environ | {"TMPDIR": str(tmp_path)}) as caller:
        try:
            wait_until(lambda: list(tmp_path.glob("*/results/stats.csv")))
            (sweep,) = children(caller.pid)
        finally:
            caller.terminate()
    try:
        wait_until(lambda: not is_running(sweep))
    finally:
        if is_running(sweep):
            kill(sweep)


def test_a_task_that_splitting_refuses_costs_no_other_its_estimate() -> None:
    tasks = [sinter.Task(circuit=modular_memory(distance=3, rounds=3, p_bulk=0, p_seam=p)) for p in (0.02, 0)]
    with pytest.warns(match=r"tasks\[1\] could not go on"):
        kept, refused = seamgrid.estimate(tasks, max_relative_error=0.1, seed=1)
    assert kept.per_shot
    assert refused.per_shot is None
    with pytest.raises(seamgrid.Error):
        seamgrid.estimate(tasks[1:], max_relative_error=0.1, seed=1)


def test_a_jobs_refused_task_only_warns(cluster_file: Path) -> None:
    tasks = [sinter.Task(circuit=modular_memory(distance=3, rounds=3, p_bulk=0, p_seam=p)) for p in (0.02, 0)]
    cluster = seamgrid.Cluster(cluster_file)
    some, every = (
        cluster.submit(each, estimator="splitting", max_relative_error=0.1, seed=1)
        for each in (tasks, tasks[1:])
    )
    with pytest.warns(match=r"tasks\[1\] could not go on"):
        assert [bool(each.per_shot) for each in some.wait().estimates()] == [True, False]
    with pytest.raises(seamgrid.Error, match="has failed"):
        every.wait()
    some.delete()
    every.delete()


def test_a_job_that_is_opened_again_gives_the_same_results(cluster_file: Path) -> None:
    tasks = [sinter.Task(circuit=vote(0.02 * n), json_metadata=["n", n, "\x7f\né"]) for n in range(1, 7)]
    tasks[1:1] = [
        sinter.Task(circuit=vote(0.1), collection_options=sinter.CollectionOptions(max_shots=0)),
        sinter.Task(circuit=vote(0.1), decoder="accurate", postselection_mask=np.array([1], np.uint8)),
    ]
    cluster = seamgrid.Cluster(cluster_file)
    job = cluster.submit(tasks, decoders=["plain", "correlated"], max_shots=1000).wait()
    assert cluster.job(job.id).stats() == job.stats()
    job.delete()


def test_a_rule_that_is_compared_with_itself_has_its_shots_once(tmp_path: Path) -> None:
    vote(0.1).to_file(tmp_path / "c.stim")
    sweep = Sweep(tmp_path, {"circuit": "c.stim", "rule": "plain", "compare_with": "plain", "max_shots": 100})
    assert [row.shots for row in seamgrid.collect(sweep.workload)] == [100]


def test_a_job_of_tasks_can_be_explained(tmp_path: Path, cluster_file: Path) -> None:
    job = seamgrid.Cluster(cluster_file).submit([sinter.Task(circuit=vote(0.2))], max_shots=1000).wait()
    job.fetch(tmp_path)
    job.delete()
    command("explain", tmp_path)
    assert list(tmp_path.glob("failed_shots/*.json"))


def test_a_namesake_that_extends_a_job_is_no_tasks_result(tmp_path: Path, cluster_file: Path) -> None:
    job = seamgrid.Cluster(cluster_file).submit([on_file(tmp_path, 0.01)], max_shots=1000)
    assert len(job.stats()) == 1
    before = job.wait().stats()
    on_file(tmp_path, 0.2)
    other = Sweep(tmp_path / "0.2", {"circuit": "a.stim", "max_shots": 2000})
    command("job", "extend", job.id, other.workload, "--cluster", cluster_file)
    assert [(row.strong_id, row.shots) for row in job.wait().stats()] == [(before[0].strong_id, 1000)]
    job.delete()


def test_a_task_that_the_time_left_without_shots_has_an_empty_result() -> None:
    tasks = [sinter.Task(circuit=CIRCUIT, json_metadata={"n": n}) for n in range(300)]
    rows = seamgrid.collect(tasks, decoders=["plain", "correlated"], seconds=0.001)
    assert [row.json_metadata["n"] for row in rows] == sorted(2 * list(range(300)))


def test_a_task_may_ask_for_no_shots_and_set_a_masks_spare_bits() -> None:
    spent = sinter.Task(circuit=vote(0.1), collection_options=sinter.CollectionOptions(max_shots=0))
    masked = sinter.Task(
        circuit=vote(0.1),
        postselection_mask=~np.array([2], np.uint8),
        postselected_observables_mask=~np.array([1], np.uint8),
    )
    rows = seamgrid.collect([spent, masked], decoders=["pymatching", "plain"], max_shots=10_000, seed=1)
    names = ["pymatching", "seamgrid-plain-2"]
    assert [(row.decoder, row.shots) for row in rows] == [(name, n) for n in (0, 10_000) for name in names]
    assert is_near(rows[2].discards, 10_000, 0.18)
    assert [row.shots for row in seamgrid.collect([spent])] == [0]


def test_a_rule_that_has_fewer_shots_than_the_first_is_named(tmp_path: Path) -> None:
    tasks = [sinter.Task(circuit=vote(0.1))]
    seamgrid.collect(tasks, max_shots=100, out=tmp_path)
    with pytest.warns(match=r"plain has only 0 of the 100 shots of tasks\[0\]"):
        rows = seamgrid.collect(tasks, decoders=["correlated", "plain"], max_shots=100, out=tmp_path)
    assert [row.shots for row in rows] == [100, 0]


class Built(sinter.Decoder):
    """A library's decoder, which takes a function of the user's."""

    def __init__(self, prepare: Any) -> None:
        self.prepare = prepare

    def compile_decoder_for_dem(self, *, dem: stim.DetectorErrorModel) -> sinter.CompiledDecoder:
        self.prepare(dem)
        return SinterDecoder(rule="plain").compile_decoder_for_dem(dem=dem)


def compared(decoder: sinter.Decoder, *circuits: stim.Circuit) -> list[sinter.TaskStats]:
    return seamgrid.collect(
        [sinter.Task(circuit=circuit) for circuit in circuits],
        decoders=["plain", "mine", "vacuous"],
        custom_decoders={"mine": decoder},
        max_shots=20_000,
        seed=1,
    )


def test_a_custom_decoder_is_never_replaced_by_the_rule_of_its_name() -> None:
    custom = {"Correlated": Built(len), **decoders()}
    for own, names in ((None, ["plain", "Correlated"]), ("Correlated", None)):
        with pytest.raises(seamgrid.Error, match="'Correlated' names Seamgrid's rule"):
            seamgrid.collect(
                [sinter.Task(circuit=CIRCUIT, decoder=own)],
                decoders=names,
                custom_decoders=custom,
                max_shots=1,
            )
    tasks = [sinter.Task(circuit=CIRCUIT)]
    assert seamgrid.collect(tasks, decoders=["seamgrid-plain-2"], custom_decoders=custom, max_shots=1)


def test_a_decoder_is_tried_on_a_tasks_own_model() -> None:
    decoder = Built(lambda dem: dem.get_detector_coordinates()[0][0])
    assert [row.shots for row in compared(decoder, vote(0.1))] == [20_000] * 3
    with pytest.raises(seamgrid.Error, match=r"'mine' fails on tasks\[0\]: IndexError"):
        compared(decoder, TWO_CODES)


@pytest.mark.usefixtures("with_workers")
@pytest.mark.parametrize("module", ["__main__", "made_up", None])
def test_a_decoder_may_hold_what_no_worker_can_load(
    module: str | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    def prepare(_: object) -> None:
        pass

    if module:
        prepare.__module__, prepare.__qualname__ = module, "prepare"
        monkeypatch.setitem(sys.modules, module, types.SimpleNamespace(prepare=prepare))
    plain, mine, _ = compared(Built(prepare), CIRCUIT)
    assert (mine.shots, mine.errors) == (20_000, plain.errors)


def only_small(dem: stim.DetectorErrorModel) -> None:
    if dem.num_detectors > 2:
        sys.exit("too large")


@pytest.mark.parametrize("in_workers", [False, True])
def test_a_decoder_that_fails_late_costs_no_other_its_counts(
    in_workers: bool, request: pytest.FixtureRequest
) -> None:
    if in_workers:
        request.getfixturevalue("with_workers")
    with pytest.warns(match=r"'mine' has no counts for tasks\[1\].*too large"):
        rows = compared(Built(only_small), vote(0.1), CIRCUIT)
    assert [row.shots // 20_000 for row in rows] == [1, 1, 1, 1, 0, 1]


def test_a_task_that_names_its_rule_is_compared_with_nothing() -> None:
    tasks = [sinter.Task(circuit=CIRCUIT, decoder=name) for name in (None, "plain", "accurate")]
    rows = seamgrid.collect(tasks, decoders=["plain", "vacuous"], max_shots=100)
    assert [row.decoder for row in rows] == [
        "seamgrid-plain-2",
        "vacuous",
        "seamgrid-plain-2",
        "seamgrid-accurate-2",
    ]


def test_independent_comparisons_add_up_and_copies_dont(tmp_path: Path) -> None:
    def saved(name: str, seed: int) -> Path:
        names = ["plain", "correlated", "pymatching"]
        rows = seamgrid.collect([sinter.Task(circuit=vote(1e-6))], decoders=names, max_shots=5000, seed=seed)
        return write(tmp_path / name, rows[1:])

    monday = saved("monday.csv", 1)
    assert [point.shots for point in read_points([monday, saved("tuesday.csv", 2)])] == [10_000] * 2
    with pytest.raises(ValueError, match="is a copy"):
        read_points([monday, saved("again.csv", 1)])


def test_the_tasks_files_are_synced_and_mended(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    synced = set()
    monkeypatch.setattr("os.fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    tasks = [sinter.Task(circuit=CIRCUIT)]
    (first,) = seamgrid.collect(tasks, max_shots=1000, out=tmp_path)
    assert synced >= {path.stat().st_ino for path in (tmp_path / "tasks").rglob("*")}
    for file in tmp_path.glob("tasks/*/*"):
        file.write_bytes(b"")
    (again,) = seamgrid.collect(tasks, max_shots=1000, out=tmp_path)
    assert (again.shots, again.errors) == (1000, first.errors)


def test_ctrl_c_in_a_call_that_ends_well_is_raised(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    program = tmp_path / "seamgrid"
    # It fills the pipe, so the signal comes only once the caller reads.
    program.write_text("#!/bin/sh\ntrap '' INT\nseq 100000 >&2\nkill -INT $PPID\necho Cancelled job 3f9c")
    program.chmod(0o755)
    monkeypatch.setattr("seamgrid._program.PROGRAM", program)
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt, match="job 3f9c"):
            seamgrid.Job(tmp_path, "3f9c").cancel()
    finally:
        signal.signal(signal.SIGINT, before)


def test_a_compared_decoder_has_its_errors_by_observable() -> None:
    names = ["plain", "correlated", "pymatching", "vacuous"]
    rows = seamgrid.collect([sinter.Task(circuit=TWO_CODES)], decoders=names, max_shots=50_000, seed=1)
    for row, rate in zip(rows, [exact(0.2)] * 3 + [0.2], strict=True):
        assert all(is_near(row.custom_counts[key], 50_000, rate) for key in ("L0", "L1")), row
