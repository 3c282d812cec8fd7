"""`seamgrid.analyze`, and shots whose length is a d + b."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import sinter
import stim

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


def summaries(tasks: list[sinter.Task], out: Path, **options: Any) -> list[Any]:
    """Of what `collect` returns, and of its directory."""
    stats = seamgrid.collect(tasks, max_shots=2000, seed=1, out=out, **options)
    return [seamgrid.analyze(results).summary() for results in (stats, out)]


def memory(distance: int, rounds: int, **metadata: object) -> sinter.Task:
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=distance,
        rounds=rounds,
        before_round_data_depolarization=0.1,
        before_measure_flip_probability=0.05,
    )
    return sinter.Task(circuit=circuit, json_metadata={"d": distance, **metadata})


def test_tasks_of_mixed_lengths_get_no_fit_from_their_stats_either(tmp_path: Path) -> None:
    for summary in summaries([memory(3, 9), memory(5, 5), memory(7, 5)], tmp_path):
        assert summary["suppression"] == []
        assert any("neither one length nor" in each["reason"] for each in summary["unsupported"])


def test_a_tasks_distance_is_the_codes_in_its_stats_too(tmp_path: Path) -> None:
    tasks = [memory(d, d, modules="1x2") for d in (3, 5)]
    (of_stats,), (of_directory,) = (summary["suppression"] for summary in summaries(tasks, tmp_path))
    assert of_stats["code_distances"] == of_directory["code_distances"] == [3, 5]
    assert of_stats["value"] == of_directory["value"]


def test_stats_of_hundreds_of_observables_get_their_directorys_range(tmp_path: Path) -> None:
    circuit = stim.Circuit()
    for k in range(300):
        circuit += stim.Circuit(
            f"X_ERROR(0.0015) {2 * k} {2 * k + 1} \n M {2 * k} {2 * k + 1} \n DETECTOR rec[-1] rec[-2] \n"
            f"OBSERVABLE_INCLUDE({k}) rec[-1]"
        )
    task = sinter.Task(circuit=circuit, json_metadata={"rounds": 10})
    of_stats, of_directory = summaries([task], tmp_path, trust_rounds=True, decoders=["plain", "correlated"])
    (wanted,) = (point["per_round"] for point in of_directory["points"])
    assert wanted["value"] is None
    assert wanted in [point["per_round"] for point in of_stats["points"]]
    assert [point["per_round"]["value"] for point in of_stats["points"]] == [None, None]
