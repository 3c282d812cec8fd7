"""`seamgrid.analyze`, and shots whose length is a d + b."""

import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import sinter

import seamgrid
from harness import seamgrid as command

THRESHOLD = 0.0107


def drawn(rounds: Callable[[int], int], distances: tuple[int, ...] = (5, 9, 13)) -> list[sinter.TaskStats]:
    random = np.random.default_rng(1)
    return [
        sinter.TaskStats(
            f"{d},{p},{rounds(d)}",
            "x",
            {"d": d, "p": p, "rounds": rounds(d)},
            shots=10**5,
            errors=int(random.binomial(10**5, (1 - np.exp(-0.3 * (p / THRESHOLD) ** ((d + 1) / 2))) / 2)),
        )
        for d in distances
        for p in (0.006, 0.008, 0.009, 0.0105, 0.012, 0.014)
    ]


def test_its_fits_are_the_commands_and_neither_draws_unasked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    stats = drawn(lambda d: d)
    Path("a.csv").write_text("\n".join([sinter.CSV_HEADER, *(row.to_csv_line() for row in stats)]) + "\n")
    printed = json.loads(command("analyze", "a.csv", "--json", cwd=tmp_path).stdout)
    assert len(printed["thresholds"]) == 1
    assert seamgrid.analyze(stats).summary() == seamgrid.analyze("a.csv").summary() == printed
    assert [path.name for path in tmp_path.iterdir()] == ["a.csv"]
    assert command("analyze", "a.csv", cwd=tmp_path).stdout.startswith(str(seamgrid.analyze(stats)))
    assert seamgrid.analyze(stats).plot("distance").axes
    with pytest.raises(ValueError, match="no rates to draw"):
        seamgrid.analyze(stats).plot("discards")
    with pytest.raises(ValueError, match="perhaps it is a copy"):
        seamgrid.analyze(["a.csv", *stats])
    with pytest.raises(ValueError, match="no results"):
        seamgrid.analyze([])


def test_shots_of_lattice_surgery_give_the_known_threshold_beside_other_lengths() -> None:
    stats = [*drawn(lambda d: 3 * d + 2), *drawn(lambda d: d), *drawn(lambda _: 100)]
    fits = {fit["of"]: fit for fit in seamgrid.analyze(stats).summary()["thresholds"]}
    assert sorted(fits) == ["rounds = 1 d, x", "rounds = 100, x", "rounds = 3 d + 2, x"]
    surgery = fits["rounds = 3 d + 2, x"]
    assert surgery["low"] < THRESHOLD < surgery["high"] < 1.02 * surgery["low"]


@pytest.mark.parametrize(
    ("rounds", "distances"),
    [(lambda d: 3 * d + 2, (5, 9)), (lambda d: d * d, (5, 9, 13)), (lambda d: 100 * d - 490, (5, 9, 13))],
    ids=["any two are on a line", "no line", "far faster than the distance"],
)
def test_other_lengths_share_no_curve(rounds: Callable[[int], int], distances: tuple[int, ...]) -> None:
    summary = seamgrid.analyze(drawn(rounds, distances)).summary()
    assert summary["thresholds"] == summary["suppression"] == []
