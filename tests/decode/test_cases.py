"""The inputs in tests/cases, through each way of decoding a file."""

import re
from pathlib import Path

import pytest

from harness import TESTS, seamgrid

CASES = sorted(path for path in (TESTS / "cases").iterdir() if path.is_dir())

# The cases allow any wording. These are the words that ours must have.
CAUSES = {
    "circuit_given_as_model": r"model.dem: line 1: unknown instruction 'R'.*circuit",
    "odd_parity_no_boundary": r"shots.01: line 1: .*odd number of detection events .* no boundary",
    "probability_out_of_range": r"model.dem: line 2: probability 1.5 is outside 0 to 1",
    "shot_has_appended_observable": r"shots.01: line 1: .*3 bits.* 2 detectors",
    "undecomposed_hyperedge": r"model.dem: line 4: error flips 3 detectors and is not decomposed",
    "unterminated_repeat": r"model.dem: line 1: repeat block is never closed",
}


def check_case(case: Path, *flags: object) -> None:
    files = ["--dem", case / "model.dem", "--in", case / "shots.01", "--in_format", "01"]
    done = seamgrid("predict", *files, *flags, check=False)
    if (case / "expected.error").exists():
        assert done.returncode == 1
        assert re.search(CAUSES[case.name], done.stderr), done.stderr
    else:
        assert (done.returncode, done.stdout) == (0, (case / "expected.01").read_text()), done.stderr


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
@pytest.mark.parametrize(
    "flags",
    ["", "--rule plain", "--rule accurate", "--reference", "--threads 3", "--grid 2x2x1", "--grid 1x1x2"],
)
def test_case(case: Path, flags: str) -> None:
    check_case(case, *flags.split())


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_case_on_a_cluster(case: Path, cluster_file: Path) -> None:
    check_case(case, "--cluster", cluster_file)
