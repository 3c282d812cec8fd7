"""Sweeps and jobs from Python, on sinter's tasks."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import sinter
import stim

import seamgrid
from harness import wait_until
from project.test_tutorials import blocks
from seamgrid._exact_text import exact_text
from seamgrid.circuits import error_model, modular_memory
from seamgrid.sinter import SinterDecoder
from sweeping import SMALL, Sweep

CIRCUIT = modular_memory(distance=3, rounds=3, p_bulk=0.003, p_seam=0.1)
# Two codes of three bits, each with an observable.
TWO_CODES = stim.Circuit("""
    X_ERROR(0.2) 0 1 2 3 4 5
    M 0 1 2 3 4 5
    DETECTOR rec[-1] rec[-2]
    DETECTOR rec[-2] rec[-3]
    DETECTOR rec[-4] rec[-5]
    DETECTOR rec[-5] rec[-6]
    OBSERVABLE_INCLUDE(0) rec[-1]
    OBSERVABLE_INCLUDE(1) rec[-4]
""")
POSTSELECTED = sinter.Task(
    circuit=TWO_CODES,
    postselection_mask=np.array([1], np.uint8),
    postselected_observables_mask=np.array([2], np.uint8),
)


def counts(rows: list[sinter.TaskStats]) -> list[tuple[str, int, int, int]]:
    return [(row.strong_id, row.shots, row.errors, row.discards) for row in rows]


def test_one_seed_gives_the_counts_of_the_command_line(tmp_path: Path) -> None:
    CIRCUIT.to_file(tmp_path / "a [1].stim")
    sweep = Sweep(tmp_path, {"circuit": "a [1].stim", "metadata": {"d": 3}, "max_errors": 500}, seed=5)
    sweep.run(None, "--plots=false")
    task = sinter.Task(circuit_path=tmp_path / "a [1].stim", json_metadata={"d": 3})
    assert counts(seamgrid.collect(sweep.workload)) == counts(sweep.stats())
    assert counts(seamgrid.collect([task], max_errors=500, seed=5)) == counts(sweep.stats())
    assert sweep.stats()[0].errors == 500


def test_tasks_keep_their_order_metadata_decoder_and_limits() -> None:
    metadata = [{"shots": 'a "b"\n', "none": None, "é": [1, {"x": 1e-7}], "rounds": "d"}, None, [1, "text"]]
    tasks = [
        sinter.Task(circuit=TWO_CODES, json_metadata=metadata[0]),
        sinter.Task(circuit=TWO_CODES, decoder="seamgrid-accurate-2"),
        sinter.Task(
            circuit=TWO_CODES,
            json_metadata=metadata[2],
            collection_options=sinter.CollectionOptions(max_shots=7),
        ),
    ]
    rows = seamgrid.collect(iter(tasks), max_shots=100, decoders=["plain"])
    assert [(row.json_metadata, row.decoder, row.shots) for row in rows] == [
        (metadata[0], "seamgrid-plain-2", 100),
        (metadata[1], "seamgrid-accurate-2", 100),
        (metadata[2], "seamgrid-plain-2", 7),
    ]


def test_a_tasks_error_model_is_the_decoders_and_not_the_noise() -> None:
    shots = 200_000
    circuit = modular_memory(distance=3, rounds=12, p_bulk=0.001, p_seam=0.1)
    stale = error_model(modular_memory(distance=3, rounds=12, p_bulk=0.01, p_seam=0.0001))
    models = [stale, stale.flattened(), None]
    rows = seamgrid.collect(
        [sinter.Task(circuit=circuit, detector_error_model=dem) for dem in models], max_shots=shots, seed=1
    )
    events, flips = circuit.compile_detector_sampler(seed=1).sample(shots, separate_observables=True)
    for row, dem in zip(rows, models, strict=True):
        decoder = seamgrid.Decoder.from_detector_error_model(dem or error_model(circuit))
        errors = (decoder.decode_batch(events) != flips).sum()
        assert abs(row.errors - errors) < 5 * (2 * errors) ** 0.5
    assert rows[0].errors > 1.2 * rows[2].errors


def test_postselection_discards_as_sinter_does() -> None:
    (row,) = seamgrid.collect([POSTSELECTED], max_shots=1_000_000, seed=1)
    second_is_right = 1 - 3 * 0.2**2 * 0.8 - 0.2**3
    assert 1 - row.discards / row.shots == pytest.approx((0.8**2 + 0.2**2) * second_is_right, abs=0.003)
    assert row.errors / row.shots == pytest.approx(0.2**2 * second_is_right, abs=0.001)


def test_a_job_counts_what_a_sweep_does(cluster_file: Path) -> None:
    tasks = [
        POSTSELECTED,
        sinter.Task(circuit=CIRCUIT, detector_error_model=error_model(CIRCUIT), json_metadata=3),
    ]
    cluster = seamgrid.Cluster(cluster_file)
    job = cluster.submit(tasks, max_errors=300, seed=2)
    rows = job.wait().stats()
    assert counts(rows) == counts(seamgrid.collect(tasks, max_errors=300, seed=2))
    assert [row.json_metadata for row in rows] == [None, 3]
    assert cluster.job(job.id).state() == "done"
    endless = cluster.submit([POSTSELECTED], seconds=600)
    endless.cancel()
    with pytest.raises(seamgrid.Error, match="was cancelled"):
        endless.wait()
    job.delete()
    endless.delete()


def test_decoders_get_the_same_shots_and_copies_never_disagree(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("seamgrid._versus._LEAST_SECONDS", 1e-9)
    monkeypatch.setattr("seamgrid._versus.usable_cores", lambda: 2)
    mask = np.packbits(np.arange(CIRCUIT.num_detectors) == 20, bitorder="little")
    copies = {"copy": SinterDecoder(rule="correlated"), "plain copy": SinterDecoder(rule="plain")}
    first, *others = seamgrid.collect(
        [sinter.Task(circuit=CIRCUIT, postselection_mask=mask)],
        decoders=["correlated", "correlated", "plain", "pymatching", *copies],
        custom_decoders=copies,
        max_errors=1000,
        seed=1,
    )

    def only(name: str) -> list[int]:
        return [first.custom_counts[f"versus:{name}:only_{side}"] for side in ("this", "other")]

    assert [(row.shots, row.discards) for row in others] == [(first.shots, first.discards)] * 5
    assert only("copy") == only("seamgrid-correlated-2") == [0, 0]
    assert only("plain copy") == only("seamgrid-plain-2") != [0, 0]
    assert 0 < min(only("pymatching")) < 500
    assert all(row.errors == 1000 - only(row.decoder)[0] + only(row.decoder)[1] for row in others)


def test_a_comparison_is_kept_extended_and_the_same_in_a_job(cluster_file: Path, tmp_path: Path) -> None:
    entry = {**SMALL, "compare_with": "plain"}
    sweep = Sweep(tmp_path, {**entry, "max_errors": 300}, seed=1)
    sweep.run(None, "--plots=false")
    job = seamgrid.Cluster(cluster_file).submit(sweep.workload)
    assert job.wait().stats()[0].custom_counts == sweep.stats()[0].custom_counts
    job.delete()
    sweep = Sweep(tmp_path, {**entry, "max_errors": 500})
    versus = sweep.run(None, "--plots=false")["points"][0]["versus"]["seamgrid-plain-2"]
    assert (versus["shots"], versus["both"] + versus["only_this"]) == (sweep.shots(), 500)
    assert f"{versus['only_this']} : {versus['only_other']} seamgrid-plain-2" in sweep.printed


def test_the_manuals_examples_run(
    cluster_file: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    exec("".join(blocks("collect.md", "python")).replace("cluster.toml", str(cluster_file)), {})
    assert (tmp_path / "seams.png").read_bytes().startswith(b"\x89PNG")


def test_a_job_is_named_listed_and_extended(cluster_file: Path) -> None:
    first, second = (sinter.Task(circuit=CIRCUIT, json_metadata={"k": [k]}) for k in (1, 2))
    cluster = seamgrid.Cluster(cluster_file)
    job = cluster.submit([first], name="monday", max_shots=300).wait()
    rows = job.extend([second, first], max_shots=500).wait().stats()
    assert [(row.json_metadata, row.shots) for row in rows] == [({"k": [1]}, 500), ({"k": [2]}, 500)]
    (listed,) = (each for each in cluster.jobs() if each.id == job.id)
    assert (listed.name, listed.stats()) == ("monday", rows)
    with pytest.raises(seamgrid.Error, match="name"):
        cluster.submit([first], name="two\nlines", max_shots=1)
    job.delete()


def test_files_of_one_name_go_on_in_a_job_however_they_are_grouped(
    cluster_file: Path, tmp_path: Path
) -> None:
    for folder in "ab":
        (tmp_path / folder).mkdir()
        CIRCUIT.to_file(tmp_path / folder / "same.stim")
    a, b = (sinter.Task(circuit_path=tmp_path / k / "same.stim", json_metadata={"k": k}) for k in "ab")
    job = seamgrid.Cluster(cluster_file).submit([a], max_shots=100).wait()
    rows = job.extend([a, b], max_shots=200).wait().extend([b], max_shots=300).wait().stats()
    assert [(row.json_metadata["k"], row.shots) for row in rows] == [("a", 200), ("b", 300)]
    job.delete()


@pytest.mark.parametrize("whole_group", [False, True])
def test_ctrl_c_returns_the_counts_so_far(whole_group: bool, tmp_path: Path) -> None:
    TWO_CODES.to_file(tmp_path / "a.stim")
    script = "import seamgrid, sinter\ntask = sinter.Task(circuit_path='a.stim')\n"
    script += "print(seamgrid.collect([task], seconds=600, out='out')[0].shots)"
    tallies = tmp_path / "out/tallies.json"

    def shots() -> int:
        points = json.loads(tallies.read_text())["points"] if tallies.exists() else {}
        return sum(point["tally"]["shots"] for point in points.values())

    with subprocess.Popen(
        [sys.executable, "-c", script],
        cwd=tmp_path,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        process_group=0,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        try:
            wait_until(shots)
        finally:
            (os.killpg if whole_group else os.kill)(process.pid, signal.SIGINT)
        printed, warned = process.communicate(timeout=120)
    assert int(printed) == shots()
    assert b"interrupted" in warned


@pytest.mark.parametrize(
    ("keys", "complaint"),
    [
        ({"decoder_dem": "short.dem"}, "it has 4 detectors and 2 observables, but .* has 1 detectors"),
        ({"postselected_detectors": [4]}, "has 4 detectors, numbered from 0"),
        ({"postselected_observables": [0], "rate": 10}, "streams can't postselect"),
    ],
)
def test_what_doesnt_fit_the_circuit_is_refused(
    keys: dict[str, object], complaint: str, tmp_path: Path
) -> None:
    TWO_CODES.to_file(tmp_path / "a.stim")
    (tmp_path / "short.dem").write_text("error(0.1) D0 L0")
    with pytest.raises(seamgrid.Error, match=complaint):
        seamgrid.collect(Sweep(tmp_path, {"circuit": "a.stim", "max_shots": 1, **keys}).workload)


def test_a_circuits_probabilities_keep_all_their_digits() -> None:
    circuit = modular_memory(distance=3, rounds=9, p_bulk=0.001) + stim.Circuit(f"X_ERROR({1 / 3!r}) 0") * 3
    assert stim.Circuit(str(circuit)) != circuit
    assert stim.Circuit(exact_text(circuit)) == circuit


def test_a_refusal_names_the_task() -> None:
    sound = stim.Circuit("X_ERROR(0.1) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]\nDETECTOR rec[-1]")
    tasks = [sinter.Task(circuit=circuit) for circuit in (sound, sound + sound[-1:] + sound[-1:])]
    with pytest.raises(seamgrid.Error, match=r"tasks\[1\]: the circuit isn't graph-like"):
        seamgrid.collect(tasks, max_shots=1)


def test_a_task_that_would_never_stop_is_told_the_keywords_of_its_call() -> None:
    circuit = modular_memory(distance=3, rounds=3, p_bulk=0.001)
    limited = sinter.Task(circuit=circuit, collection_options=sinter.CollectionOptions(max_shots=1))
    tasks = [limited, sinter.Task(circuit=circuit, json_metadata=1)]
    with pytest.raises(seamgrid.Error, match=r"^tasks\[1\] would never stop; give max_shots, max_errors"):
        seamgrid.collect(tasks)
    with pytest.raises(seamgrid.Error, match=r"^tasks\[0\] .* give max_relative_error or seconds$"):
        seamgrid.estimate(tasks[1:])
    assert seamgrid.collect(tasks[:1])[0].shots == 1
