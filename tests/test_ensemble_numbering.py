"""The rule `ensemble`, wherever a circuit declares its heralds and its bases."""

from itertools import product
from pathlib import Path

import stim

from harness import seamgrid as command
from seamgrid.circuits import error_model
from test_decode_rule import compare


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
