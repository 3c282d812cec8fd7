"""The generator against Stim's own sampler, and the cache of models."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import stim

from harness import Cluster, seamgrid
from seamgrid import Decoder
from seamgrid.circuits import error_model, modular_memory
from sweeping import SMALL, Sweep


def test_the_generator_agrees_with_stims_circuit_sampler(tmp_path: Path, cluster: Cluster) -> None:
    circuit = modular_memory(distance=3, rounds=9, p_bulk=0.004)
    model = error_model(circuit)
    # An observable that always flips unseen would be predicted. One that flips half the time fails a fair
    # half of the shots, so those are saved.
    (tmp_path / "model.dem").write_text(f"error(0.5) L1\n{model}")
    sweep = Sweep(tmp_path, {"dem": "model.dem", "count": 2, "max_shots": 200000}, seed=5)
    sweep.run(cluster, "--save_failures", 200000, "--failures_format", "b8")
    (file,) = (sweep.out / "failed_shots").iterdir()
    saved = stim.read_shot_data_file(
        path=file, format="b8", num_detectors=model.num_detectors, num_observables=2
    )
    ours = saved[saved[:, -1]][:, :-1]
    theirs = circuit.compile_detector_sampler(seed=5).sample(400000, append_observables=True)
    assert len(ours) > 99000

    def assert_alike(our_sum: np.ndarray, their_sum: np.ndarray) -> None:
        chance = (our_sum + their_sum) / (len(ours) + len(theirs))
        deviation = np.sqrt(chance * (1 - chance) * (1 / len(ours) + 1 / len(theirs)))
        assert (np.abs(our_sum / len(ours) - their_sum / len(theirs)) <= 5.5 * deviation).all()

    # Every bit and every pair of bits. Drawing `^` pieces apart would lose pairs of X and Z detectors.
    assert_alike(*(bits.T.astype(np.float32) @ bits.astype(np.float32) for bits in (ours, theirs)))
    assert_alike(*(np.bincount(bits.sum(axis=1) // 4, minlength=50) for bits in (ours, theirs)))


def test_a_long_shot_from_the_short_cached_model_fails_as_stims_own_does(
    tmp_path: Path, cluster: Cluster
) -> None:
    shots = 40000
    sweep = Sweep(tmp_path, {**SMALL, "distance": 5, "rounds_per_shot": 50, "max_shots": shots}, seed=1)
    ours = sweep.run(cluster, "--save_failures", 50)["points"][0]["errors"]

    circuit = modular_memory(distance=5, rounds=50, p_bulk=0.003, p_seam=0.05)
    error_model(circuit).to_file(tmp_path / "model.dem")
    sampler = circuit.compile_detector_sampler(seed=1)
    sampler.sample_write(shots, filepath=tmp_path / "shots.dets", format="dets", append_observables=True)

    def mistakes(file: Path) -> int:
        flags = ("--in", file, "--in_format", "dets", "--in_includes_appended_observables")
        return int(seamgrid("count_mistakes", "--dem", tmp_path / "model.dem", *flags).stdout.split()[0])

    theirs = mistakes(tmp_path / "shots.dets")
    assert abs(ours - theirs) < 5 * (ours + theirs) ** 0.5
    assert mistakes(next((sweep.out / "failed_shots").iterdir())) == 50


def test_the_cache_is_shared_by_runs_at_once_and_mends_itself(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rounds_per_shot": [2, 0, 10, 11, 1000]}, seconds=1)

    def check(_: object = None) -> dict[Path, bytes]:
        seamgrid("sweep", sweep.workload, "--check", env={**os.environ, "XDG_CACHE_HOME": str(tmp_path)})
        return {file: file.read_bytes() for file in (tmp_path / "seamgrid" / "models").iterdir()}

    with ThreadPoolExecutor(3) as runs:
        cached, *others = runs.map(check, range(3))
    assert len(cached) == 2
    assert others == [cached, cached]
    for (file, content), damage in zip(cached.items(), (b"", b"\xff" * 9), strict=True):
        file.write_bytes(content[:100] + damage + (content[109:] if damage else b""))
    assert check() == cached


def test_a_circuit_that_is_rewritten_during_a_sweep_spoils_no_cached_model(tmp_path: Path) -> None:
    file, other = tmp_path / "circuit.stim", tmp_path / "other.stim"
    modular_memory(distance=3, rounds=3, p_bulk=0.001).to_file(file)
    modular_memory(distance=3, rounds=3, p_bulk=0.01).to_file(other)
    sweep = Sweep(tmp_path, *({"circuit": file.name, "user": user, "max_shots": 10} for user in ("a", "b")))
    rewriting = tmp_path / "python"
    rewriting.write_text(f'#!/bin/sh\ncp "{other}" "{file}"\nexec "{sys.executable}" "$@"\n')
    rewriting.chmod(0o700)

    def cached(cache: Path, python: object) -> dict[str, bytes]:
        environment = {**os.environ, "XDG_CACHE_HOME": str(cache), "SEAMGRID_PYTHON": str(python)}
        seamgrid("sweep", sweep.workload, "--check", env=environment)
        return {device.name: device.read_bytes() for device in cache.rglob("*.device")}

    undisturbed = cached(tmp_path / "first", sys.executable)
    assert len(undisturbed) == 1
    assert cached(tmp_path / "second", rewriting) == undisturbed


def test_a_workload_gets_the_seams_and_noise_that_it_names(tmp_path: Path, cluster: Cluster) -> None:
    shots = 20000
    settings = {"distance": 3, "p_bulk": 0.001, "p_seam": 0.02, "noise": "si1000", "seam": "teleported"}
    points = {"p_wait": [0, 0.02], "rounds_per_shot": 12, "rule": "correlated", "max_shots": shots}
    sweep = Sweep(tmp_path, {**settings, **points}, seed=1)
    sweep.run(cluster)
    assert sorted(point.json_metadata["p_wait"] for point in sweep.stats()) == [0, 0.02]
    for point in sweep.stats():
        assert (point.json_metadata["noise"], point.json_metadata["seam"]) == ("si1000", "teleported")
        circuit = modular_memory(**settings, rounds=12, p_wait=point.json_metadata["p_wait"])
        events, flips = circuit.compile_detector_sampler(seed=1).sample(shots, separate_observables=True)
        decoder = Decoder.from_stim_circuit(circuit, enable_correlations=True)
        theirs = (decoder.decode_batch(events) != flips).sum()
        assert abs(point.errors - theirs) < 5 * (point.errors + theirs) ** 0.5
