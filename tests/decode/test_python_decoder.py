"""The in-process decoder, and sinter's use of it."""

import os
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pymatching
import pytest
import sinter
import stim

import seamgrid as sg
from harness import seamgrid
from seamgrid._core import RULES
from seamgrid.circuits import error_model, modular_memory

CIRCUIT = modular_memory(distance=5, rounds=25, p_bulk=0.001, p_seam=0.03)
DEM = error_model(CIRCUIT)
EVENTS, OBSERVABLES = CIRCUIT.compile_detector_sampler(seed=1).sample(500, separate_observables=True)
PACKED = np.packbits(EVENTS, axis=1, bitorder="little")


@pytest.mark.parametrize("rule", RULES)
def test_gives_the_command_lines_answers(tmp_path: Path, rule: str) -> None:
    DEM.to_file(tmp_path / "dem")
    PACKED.tofile(tmp_path / "b8")
    flags = ["--edges_out", tmp_path / "edges", "--rule", rule]
    printed = seamgrid("predict", "--dem", tmp_path / "dem", "--in", tmp_path / "b8", *flags).stdout
    decoder = sg.Decoder.from_detector_error_model_file(tmp_path / "dem", rule=rule)
    expected = [[int(line)] for line in printed.split()]
    for shots in (EVENTS, EVENTS.astype(int), np.asfortranarray(EVENTS), EVENTS.tolist()):
        assert decoder.decode_batch(shots).tolist() == expected
    assert (
        pickle.loads(pickle.dumps(decoder)).decode_batch(PACKED, bit_packed_shots=True).tolist() == expected
    )
    for shot, line in zip(EVENTS, (tmp_path / "edges").read_text().splitlines(), strict=True):
        assert " ".join(f"{u}:{v}" for u, v in decoder.decode_to_edges_array(shot)) == line


def test_enable_correlations_picks_a_rule() -> None:
    answers = {
        rule: sg.Decoder.from_detector_error_model(DEM, rule=rule).decode_batch(EVENTS) for rule in RULES
    }
    assert not np.array_equal(answers["plain"], answers["correlated"])
    for is_enabled, rule, other in ((False, "plain", "correlated"), (True, "correlated", "plain")):
        assert sg.Decoder.from_detector_error_model(DEM, enable_correlations=is_enabled).rule == rule
        overridden = sg.Decoder.from_detector_error_model(DEM, rule=other)
        assert np.array_equal(overridden.decode_batch(EVENTS, enable_correlations=is_enabled), answers[rule])
        with pytest.raises(ValueError, match="contradicts"):
            sg.Decoder.from_detector_error_model(DEM, rule=other, enable_correlations=is_enabled)
    with pytest.raises(ValueError, match="unknown rule"):
        sg.Decoder.from_detector_error_model(DEM, rule="best")


def test_returns_what_pymatching_returns() -> None:
    ours, theirs = (library.Matching.from_detector_error_model(DEM) for library in (sg, pymatching))
    for call in (
        lambda decoder: decoder.decode(EVENTS[0]),
        lambda decoder: decoder.decode_batch(EVENTS[:0]),
        lambda decoder: decoder.decode_batch(PACKED, bit_packed_shots=True, bit_packed_predictions=True),
        lambda decoder: decoder.decode_to_edges_array(np.zeros(decoder.num_detectors, np.uint8)),
    ):
        assert (call(ours).shape, call(ours).dtype) == (call(theirs).shape, call(theirs).dtype)
    assert np.mean(ours.decode_batch(EVENTS) == theirs.decode_batch(EVENTS)) > 0.95


def test_many_observables() -> None:
    decoder = sg.Decoder.from_detector_error_model("error(0.1) D0 L0 L69\nerror(0.1) D1 L64")
    assert np.flatnonzero(decoder.decode([1, 1])).tolist() == [0, 64, 69]


@pytest.mark.parametrize(
    ("shots", "cause"),
    [
        ([[1, 1], [1, 0]], "row 1: .*no boundary"),
        ([[1, 1, 0]], "3 bits, but the model has 2"),
        ([[3, 0]], "other than 0 and 1"),
        ([[256, 0]], "neither bits nor bytes"),
        ([[0.5, 0]], "neither bits nor bytes"),
        ([1, 1], "a row for each shot"),
    ],
)
def test_bad_shots_are_value_errors(shots: list[object], cause: str) -> None:
    decoder = sg.Decoder.from_detector_error_model("error(0.1) D0 D1 L0")
    with pytest.raises(ValueError, match=cause):
        decoder.decode_batch(shots)
    assert decoder.decode([1, 1]).tolist() == [1]


def test_threads_share_a_decoder() -> None:
    decoder = sg.Decoder.from_detector_error_model(DEM)
    with ThreadPoolExecutor(4) as pool:
        results = list(pool.map(decoder.decode_batch, [EVENTS] * 16))
    assert all(np.array_equal(result, decoder.decode_batch(EVENTS)) for result in results)


def test_decoding_releases_the_gil() -> None:
    decoder = sg.Decoder.from_detector_error_model(DEM)
    shots = np.tile(PACKED, (200, 1))
    finished = threading.Event()

    def decode() -> None:
        decoder.decode_batch(shots, bit_packed_shots=True, bit_packed_predictions=True)
        finished.set()

    interval = sys.getswitchinterval()
    sys.setswitchinterval(1000)  # Now this thread runs again only if the other gives the GIL up.
    try:
        thread = threading.Thread(target=decode)
        thread.start()
        ran_meanwhile = not finished.is_set()
        thread.join()
    finally:
        sys.setswitchinterval(interval)
    assert ran_meanwhile


@pytest.mark.parametrize("place", ["seamgrid", "seamgrid-cluster"])
def test_sinter_collect(place: str, tmp_path: Path, request: pytest.FixtureRequest) -> None:
    cluster = request.getfixturevalue("cluster_file") if place == "seamgrid-cluster" else ""
    CIRCUIT.to_file(tmp_path / "memory.stim")
    names = [f"{place}-{rule}-{sg.RULE_VERSION}" for rule in sorted(RULES)]
    command = [Path(sys.executable).parent / "sinter", "collect", "--circuits", tmp_path / "memory.stim"]
    command += ["--decoders", *names, "--custom_decoders_module_function", "seamgrid.sinter:decoders"]
    command += ["--max_shots", "5000", "--max_errors", "5000", "--processes", "2", "--quiet"]
    command += ["--save_resume_filepath", tmp_path / "stats.csv"]
    subprocess.run(command, check=True, timeout=600, env={**os.environ, "SEAMGRID_CLUSTER": str(cluster)})
    stats = sorted(sinter.read_stats_from_csv_files(tmp_path / "stats.csv"), key=lambda row: row.decoder)
    assert [(row.decoder, row.shots) for row in stats] == [(name, 5000) for name in names]
    assert all(0 < row.errors < 500 for row in stats)


@pytest.mark.parametrize(
    "text",
    [
        "X_ERROR(0.1) 0 \n M 0" + "\n DETECTOR rec[-1]" * 3,
        "H 0 \n M 0 \n DETECTOR rec[-1]",
        "M 0 \n DETECTOR rec[-2]",
        "NO_GATE 0",
    ],
)
def test_a_circuit_that_stim_refuses_raises_our_error(tmp_path, text):
    (tmp_path / "circuit.stim").write_text(text)
    with pytest.raises(sg.Error):
        sg.Decoder.from_stim_circuit_file(tmp_path / "circuit.stim")


def test_the_circuits_own_readout_noise_of_many_digits_changes_no_edge():
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z",
        distance=5,
        rounds=5,
        after_clifford_depolarization=0.004,
        before_measure_flip_probability=5 / 256,
    )
    record, decoder = circuit.compile_sampler(seed=1).sample(3000), sg.Decoder(circuit)
    events = circuit.compile_m2d_converter().convert(measurements=record, append_observables=False)
    own, device = np.full(record.shape, 5 / 256), sg.Device(circuit, soft_readout=True)
    device.append_measurements(record, flip_probabilities=own)
    for shot in events:
        hard = decoder.decode_to_edges_array(shot)
        assert np.array_equal(
            decoder.decode_to_edges_array(shot, measurement_flip_probabilities=own[0]), hard
        )
        assert np.array_equal(device.read().edges, hard)
