"""An error model for the decoder is refused if it can't correct the circuit's errors."""

from pathlib import Path

import pytest

from harness import seamgrid
from sweeping import Sweep


@pytest.mark.parametrize(
    ("rounds", "edges", "postselected", "is_taken"),
    [
        *((rounds, ["D0 L0", "D1 D2"], [], True) for rounds in (1, 10**6)),
        *((rounds, ["D0 L0", "D1"], [], False) for rounds in (1, 10**6)),
        (3, ["D0 L0", "D0 D1", "D2"], [], True),
        (3, ["D0 D1 L0", "D1 D2"], [], False),
        (2, ["D0 L0"], [1, 4], True),
        (2, ["D0 L0"], [1], False),
    ],
)
def test_its_edges_must_cancel_each_error_that_is_kept(
    tmp_path: Path, rounds: int, edges: list[str], postselected: list[int], is_taken: bool
) -> None:
    detectors = "".join(f"DETECTOR({i}, 0) rec[{i - 3}]\n" for i in range(3))
    step = f"X_ERROR(0.1) 0\nE(0.1) X1 X2\nMR 0 1 2\n{detectors}"
    step += "OBSERVABLE_INCLUDE(0) rec[-3]\nSHIFT_COORDS(0, 1)"
    (tmp_path / "c.stim").write_text(f"REPEAT {rounds} {{\n{step}\n}}")
    lines = [*(f"error(0.1) {edge}" for edge in edges), *(f"detector({i}, 0) D{i}" for i in range(3))]
    (tmp_path / "m.dem").write_text(
        "\n".join([f"repeat {rounds} {{", *lines, "shift_detectors(0, 1) 3", "}"])
    )
    entry = {"circuit": "c.stim", "decoder_dem": "m.dem", "max_shots": 1}
    sweep = Sweep(tmp_path, entry | ({"postselected_detectors": postselected} if postselected else {}))
    done = seamgrid("sweep", sweep.workload, "--check", check=is_taken)
    assert ("has no edges" not in done.stderr) == is_taken
