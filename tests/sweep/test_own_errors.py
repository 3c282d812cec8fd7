"""Sweeps draw a circuit's own errors, also where Stim changes them as it decomposes its model."""

import json
import random
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
import stim

from harness import ROOT, Cluster, seamgrid
from jobs import Job
from noisy_circuits import CaseTable, worst_score
from seamgrid import Decoder
from seamgrid.circuits import error_model
from sweeping import SMALL, Sweep

STORED = ROOT / "tests" / "stored" / "sweep-v3-burst"
BURST = "E(0.02) " + " ".join(f"X{2 * bit}" for bit in range(1, 35, 2))


def bursts(rounds: int) -> stim.Circuit:
    """In each round one error flips 34 detectors, of which Stim 1.16 keeps 32."""
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=35,
        rounds=rounds,
        before_round_data_depolarization=0.06,
        before_measure_flip_probability=0.01,
    )
    return stim.Circuit(str(code).replace("DEPOLARIZE1", f"{BURST}\nDEPOLARIZE1"))


def exposed_pair() -> stim.Circuit:
    """Stim writes the case that flips both detectors and the observable without the observable."""
    return stim.Circuit("""
        H 0 1
        CX 0 2 1 3
        DEPOLARIZE2[a tag](0.3) 0 1
        CX 0 2 1 3
        H 0 1
        M 0 1 2 3
        DETECTOR[else] rec[-1]
        DETECTOR rec[-2]
        OBSERVABLE_INCLUDE(0) rec[-3]
    """)


CIRCUITS = {"loop.stim": bursts(12), "flat.stim": bursts(3).flattened(), "pair.stim": exposed_pair()}

with_cut_bursts = pytest.mark.skipif(
    not stim.__version__.startswith("1.16."), reason="later versions keep all detectors of a burst"
)


@pytest.mark.parametrize("logged", [False, True])
def test_a_sweep_draws_whole_errors(tmp_path: Path, cluster: Cluster, logged: bool) -> None:
    shots = 40_000
    for name, circuit in CIRCUITS.items():
        # This observable flips unseen in half the shots, whatever else happens. Those fail, and are saved.
        (tmp_path / name).write_text(f"{circuit}\nX_ERROR(0.5) 99\nM 99\nOBSERVABLE_INCLUDE(1) rec[-1]")
    sweep = Sweep(tmp_path, {"circuit": list(CIRCUITS), "max_shots": shots}, seed=5)
    sweep.run(cluster if logged else None, "--save_failures", shots, "--failures_format", "b8")

    assert len(sweep.stats()) == len(CIRCUITS)
    for point in sweep.stats():
        circuit = CIRCUITS[point.json_metadata["file"]]
        (file,) = (sweep.out / "failed_shots").glob(f"{point.strong_id[:16]}*")
        saved = stim.read_shot_data_file(
            path=file, format="b8", num_detectors=circuit.num_detectors, num_observables=2
        )
        ours = saved[saved[:, -1]][:, :-1]
        table = CaseTable(str(circuit.detector_error_model()), circuit)
        sets = table.related_sets(random.Random(1), 200)
        stims = circuit.compile_detector_sampler(seed=1).sample(shots, append_observables=True)
        assert len(ours) > 0.48 * shots
        assert worst_score(stims, sets, table.odd_chances(sets)) < 6
        assert worst_score(ours, sets, table.odd_chances(sets)) < 6, point.json_metadata["file"]


def test_a_job_draws_whole_errors(tmp_path: Path, cluster: Cluster) -> None:
    shots = 100_000
    circuit = stim.Circuit.from_file(STORED / "burst.stim")
    entry = {"circuit": str(STORED / "burst.stim"), "rule": "plain", "max_shots": shots}
    (point,) = Job(cluster, Sweep(tmp_path, entry, seed=1)).finish()["points"]
    events, flips = circuit.compile_detector_sampler(seed=1).sample(shots, separate_observables=True)
    wanted = (Decoder.from_stim_circuit(circuit, rule="plain").decode_batch(events) != flips).sum()
    assert abs(point["errors"] - wanted) < 5 * (point["errors"] + wanted) ** 0.5


@with_cut_bursts
def test_an_error_that_the_decomposed_model_cant_correct_is_refused(tmp_path: Path) -> None:
    def swept(noisy_bits: int) -> subprocess.CompletedProcess[str]:
        lines = [
            "E(0.1) " + " ".join(f"X{bit}" for bit in range(34)),
            *(f"X_ERROR(0.01) {bit}" for bit in range(noisy_bits)),
            *(f"M {bit}\nDETECTOR rec[-1]" for bit in range(34)),
            "OBSERVABLE_INCLUDE(0) rec[-34]",
        ]
        (tmp_path / "circuit.stim").write_text("\n".join(lines))
        sweep = Sweep(tmp_path, {"circuit": "circuit.stim", "max_shots": 1000})
        return seamgrid("sweep", sweep.workload, "--out", sweep.out, check=False)

    assert "a little noise of their own" in swept(32).stderr
    assert swept(34).returncode == 0


def test_a_changed_model_is_warned_of_on_every_run_and_no_other_is(tmp_path: Path) -> None:
    for name, circuit in CIRCUITS.items():
        circuit.to_file(tmp_path / name)
    built_in = {**SMALL, "distance": [2, 3], "noise": ["uniform", "si1000"], "seam": ["direct", "teleported"]}
    sweep = Sweep(tmp_path, {"circuit": list(CIRCUITS)}, built_in, seconds=1)
    changed = set()
    for name, circuit in CIRCUITS.items():
        whole = CaseTable(str(circuit.detector_error_model()), circuit)
        sets = whole.related_sets(random.Random(1), 200)
        if not np.allclose(
            whole.odd_chances(sets), CaseTable(str(error_model(circuit)), circuit).odd_chances(sets)
        ):
            changed.add(name)
    for _ in ("built", "cached"):
        warnings = re.findall(
            r"warning\] (.*?): decomposing", seamgrid("sweep", sweep.workload, "--check").stderr
        )
        assert sorted(warnings) == sorted(changed)


@with_cut_bursts
def test_shots_that_the_third_release_misdrew_are_set_aside_and_its_others_go_on(tmp_path: Path) -> None:
    shutil.copytree(STORED, tmp_path / "old")
    workload = tmp_path / "old" / "workload.toml"
    seamgrid("sweep", workload, "--out", tmp_path / "old" / "out")
    seamgrid("sweep", workload, "--out", tmp_path / "new")

    def points(out: Path) -> dict[tuple[str, bool], tuple[str, int, int]]:
        rows = json.loads((out / "report.json").read_text())["points"]
        return {(p["file"], p["superseded"]): (p["strong_id"], p["shots"], p["errors"]) for p in rows}

    before, extended, fresh = (
        points(STORED / "out"),
        points(tmp_path / "old" / "out"),
        points(tmp_path / "new"),
    )
    assert fresh["small.stim", False] == before["small.stim", False], "the same id, and the same seeded noise"
    assert extended.keys() == {("small.stim", False), ("burst.stim", False), ("burst.stim", True)}
    assert extended["burst.stim", True] == before["burst.stim", False]
    assert extended["burst.stim", False][:2] == fresh["burst.stim", False][:2]
    assert extended["burst.stim", False][2] > 2 * before["burst.stim", False][2]
