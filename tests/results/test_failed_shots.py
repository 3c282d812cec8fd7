"""Each error that a sweep has counted gets its failed shot, whatever stops the saving."""

import os
import subprocess
from itertools import count
from pathlib import Path

import pytest
import stim

from harness import ROOT, seamgrid
from sweeping import Sweep

FLAGS = ("--plots=false", "--save_failures", 100_000)


def sweep_in(folder: Path, **keys: object) -> Sweep:
    sweep = Sweep(folder, {"dem": "m.dem", "max_shots": 4000, **keys}, seed=1)
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=3, rounds=20, after_clifford_depolarization=0.1
    )
    circuit.detector_error_model(decompose_errors=True).to_file(folder / "m.dem")
    return sweep


def failed(sweep: Sweep) -> list[str]:
    return sorted(
        line for file in sweep.out.glob("failed_shots/*.dets") for line in file.read_text().splitlines()
    )


def test_a_disk_may_fill_at_any_write(tmp_path: Path) -> None:
    library = tmp_path / "full.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests" / "full_disk.c"], check=True)
    for calls in count():
        sweep = sweep_in(tmp_path / str(calls))
        fault = {"LD_PRELOAD": str(library), "FULL_FOLDER": str(sweep.out), "FULL_AFTER": str(calls)}
        first = seamgrid(
            "sweep", sweep.workload, "--out", sweep.out, *FLAGS, env=os.environ | fault, check=False
        )
        (point,) = sweep.run(None, *FLAGS)["points"]
        assert len(failed(sweep)) == point["errors"] > 0, calls
        if first.returncode == 0:
            break
        assert "No space" in first.stderr
    assert calls > 10


@pytest.mark.parametrize("keys", [{}, {"postselected_detectors": [3]}, {"logged": True, "count": 3}], ids=str)
def test_the_next_run_finds_those_that_had_no_room(tmp_path: Path, keys: dict[str, object]) -> None:
    calm, sweep = (sweep_in(tmp_path / name, **keys) for name in ("calm", "full"))
    calm.run(None, *FLAGS)
    sweep.out.mkdir()
    (sweep.out / "failed_shots").touch()  # No folder can be made there.
    assert sweep.start(None, *FLAGS).wait() == 1
    assert sweep.shots() == 4000
    (sweep.out / "failed_shots").unlink()
    sweep.run(None, "--plots=false")
    assert failed(sweep) == failed(calm) != []


def test_they_wait_for_a_run_that_has_their_point(tmp_path: Path) -> None:
    calm, sweep = (sweep_in(tmp_path / name) for name in ("calm", "full"))
    calm.run(None, *FLAGS)
    sweep.out.mkdir()
    (sweep.out / "failed_shots").touch()
    assert sweep.start(None, *FLAGS).wait() == 1
    (sweep.out / "failed_shots").unlink()
    for keys in ({"rule": "plain"}, {"rule": "accurate"}, {}, {}):
        sweep_in(tmp_path / "full", **keys).run(None, "--plots=false")
    assert failed(sweep) == failed(calm) != []


def test_shots_that_only_streams_can_count_are_found_again(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {"dem": "m.dem", "max_shots": 2}, seed=1)
    flips = "".join(f"error(0.5) L{i}\n" for i in range(16))
    step = "error(1e-5) D0 L0\nerror(1e-5) D0 D1\ndetector(0) D0\nshift_detectors(1) 1"
    (tmp_path / "m.dem").write_text(f"{flips}repeat 4200000 {{\n{step}\n}}\nerror(1e-5) D0\ndetector(0) D0")
    sweep.out.mkdir()
    (sweep.out / "failed_shots").touch()
    assert sweep.start(None, *FLAGS).wait() == 1
    (sweep.out / "failed_shots").unlink()
    sweep.run(None, "--plots=false")
    assert len(failed(sweep)) == 2
