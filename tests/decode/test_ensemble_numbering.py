"""The rule `ensemble`, wherever a circuit declares its heralds and its bases."""

import subprocess
import sys
from collections.abc import Callable
from itertools import product
from pathlib import Path

import pytest
import stim

from decode.test_decode_rule import compare
from harness import PROGRAM
from harness import seamgrid as command
from renumbered_circuits import with_heralds_last
from seamgrid import Decoder
from seamgrid.circuits import error_model
from variants import basis_at, memory, renumbered, with_erasure


def erased_torus(size: int) -> stim.Circuit:
    """Its heralds come last, and so are rounds without checks."""

    def rec(x: int, y: int, way: int) -> str:
        return f"rec[{2 * (x % size * size + y % size) + way - count}]"

    count = 2 * size * size
    qubits = " ".join(map(str, range(count)))
    lines = [f"HERALDED_ERASE(0.2) {qubits}", f"X_ERROR(0.02) {qubits}", f"M {qubits}"]
    for x, y in product(range(size), repeat=2):
        lines.append(f"DETECTOR {rec(x, y, 0)} {rec(x, y, 1)} {rec(x - 1, y, 0)} {rec(x, y - 1, 1)}")
    lines += [f"DETECTOR rec[{q - 2 * count}]" for q in range(count)]
    lines.append("OBSERVABLE_INCLUDE(0) " + " ".join(rec(0, y, 0) for y in range(size)))
    return stim.Circuit("\n".join(lines))


def check_edges(directory: Path, dem: stim.DetectorErrorModel, count: int) -> None:
    """The kernel's are the reference's, and for some shots those of the manual's own decoder."""
    rows = ["".join(map(str, row)) for row in dem.compile_sampler(seed=1).sample(count)[0].astype(int)]
    dem.to_file(directory / "model.dem")
    for name, flags in {"own": [], "wanted": ["--reference"]}.items():
        files = ["--dem", directory / "model.dem", "--edges_out", directory / name]
        command(
            "predict", *files, "--in_format", "01", "--rule", "ensemble", *flags, stdin="\n".join(rows) + "\n"
        )
    assert (directory / "own").read_text().splitlines() == (directory / "wanted").read_text().splitlines()
    compare(directory, dem, rows)


def test_a_torus_whose_heralds_come_last(tmp_path: Path) -> None:
    check_edges(tmp_path, error_model(erased_torus(5)), 400)


FAR_BACKERS: dict[str, Callable[[], stim.DetectorErrorModel]] = {
    "heralds last": lambda: error_model(with_heralds_last(3, 9, 0.04)),
    "heralds first": lambda: renumbered(
        error_model(with_erasure(memory(3, 0.003, rounds=12), 0.04)), lambda x, y, t: y != -1
    )[0],
    "one basis first": lambda: renumbered(error_model(memory(3, 0.015, rounds=16)), basis_at)[0],
}


@pytest.mark.parametrize("name", FAR_BACKERS)
def test_the_edges_under_far_backers(tmp_path: Path, name: str) -> None:
    check_edges(tmp_path, FAR_BACKERS[name](), 120)


def test_it_is_no_worse_than_accurate_if_the_heralds_come_last() -> None:
    circuit = with_heralds_last(5, 12, 0.02)
    events, flips = circuit.compile_detector_sampler(seed=1).sample(6000, separate_observables=True)
    accurate, ensemble = (
        (Decoder(circuit, rule=rule).decode_batch(events) != flips).sum() for rule in ("accurate", "ensemble")
    )
    assert accurate > 50
    assert ensemble <= 1.05 * accurate


def test_heralds_that_come_last_take_no_quadratic_memory(tmp_path: Path) -> None:
    circuit = with_heralds_last(3, 200, 0.02)  # 9,600 heralds, and as many rounds.
    error_model(circuit).to_file(tmp_path / "model.dem")
    circuit.compile_detector_sampler(seed=1).sample_write(1, filepath=str(tmp_path / "shot.b8"), format="b8")
    measure = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True, capture_output=True)"
    )
    measure += "; print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)"
    predict = [PROGRAM, "predict", "--dem", tmp_path / "model.dem", "--in", tmp_path / "shot.b8", "--rule"]
    accurate, ensemble = (
        int(subprocess.check_output([sys.executable, "-c", measure, *predict, rule]))
        for rule in ("accurate", "ensemble")
    )
    assert ensemble < accurate + 150
