"""The judge of runs under faults excuses what it should, and nothing else."""

import json
from pathlib import Path
from typing import Any

import pytest

from holds import judge, main, seconds_without_majority


def report_of(*late: tuple[float, float, int], **changes: Any) -> Any:
    stream = {"rate": 1000, "delivered": 100_000, "late": late}
    calm = {"seconds": 100, "due": 100_000, "backlog_slope": 0, "wrong": 0, "missing": 0, "refused": 0}
    return calm | {"failures": [], "by_stream": [stream]} | changes


def test_one_round_in_a_hundred_may_be_late() -> None:
    assert judge(report_of((5, 6, 1000)), []).shortfalls == []
    assert judge(report_of((5, 6, 1001)), []).shortfalls == ["lag"]


def test_only_a_spell_that_is_wholly_excused_is_left_out() -> None:
    assert judge(report_of((5, 6, 2000)), [(5, 5.5), (5.5, 6)]).shortfalls == []
    assert judge(report_of((5, 6.05, 2000)), [(5, 6)]).shortfalls == ["lag"]


def test_excused_time_earns_no_late_rounds() -> None:
    assert judge(report_of((5, 6, 600)), [(50, 100)]).shortfalls == ["lag"]


def test_nothing_excuses_a_refusal_a_wrong_correction_or_a_backlog() -> None:
    verdict = judge(report_of(refused=1, wrong=1, backlog_slope=10), [(0, 100)])
    assert verdict.shortfalls == ["wrong or missing corrections", "refusals", "growing backlog"]


def log(until: float, *misses: tuple[float, float]) -> Any:
    return [{"from": 1000, "until": until, "misses": misses}]


def test_a_second_is_left_out_only_if_no_probe_had_its_majority() -> None:
    slow = log(1010, (1001.1, 1001.2), (1003.1, 1003.2), (1005.9, 1006.1))
    well = log(1010, (1003.1, 1003.2), (1005.9, 1006.1))
    assert seconds_without_majority([slow, well, log(1004)], 1000) == {5, 6}
    assert seconds_without_majority([], 1000) == set()


def test_machines_that_stall_in_turn_leave_a_majority() -> None:
    logs = [log(1010, (1002 + turn / 4, 1002.3 + turn / 4)) for turn in range(3)]
    assert seconds_without_majority(logs, 1000) == set()


def test_a_probe_that_outlives_the_others_excuses_nothing() -> None:
    assert seconds_without_majority([log(1010, (1005.1, 1005.2)), log(1002), log(1002)], 1000) == set()


@pytest.mark.parametrize(
    ("generators", "second", "flags", "is_excused"),
    [
        ([0, 2], 5, [], True),
        ([0, 2], 6, [], False),
        ([3], 5, [], False),
        ([0, 3], 5, [], False),
        ([], 5, [], False),
        ([0, 1] * 32, 5, [], False),
        ([0], 5, ["--moved", "one"], False),
    ],
)
def test_a_cells_stall_excuses_only_its_own_streams(
    tmp_path: Path,
    capsys: pytest.CaptureFixture[str],
    generators: list[int],
    second: int,
    flags: list[str],
    is_excused: bool,
) -> None:
    report = report_of((second + 0.5, second + 0.6, 2000), started_unix_s=1000)
    report["by_stream"][0] |= {"name": "one", "generators": generators}
    (tmp_path / "report").write_text(json.dumps(report))
    words = [str(tmp_path / "report"), *flags]
    for nodes, lines in ((range(3), log(1100, (1005.4, 1005.5))), (range(3, 6), log(1100))):
        path = tmp_path / str(nodes[0])
        path.write_text(json.dumps(lines[0]))
        words += ["--probes", *(f"{node}={path}" for node in nodes)]

    assert main(words) == (0 if is_excused else 1)
    printed = capsys.readouterr().out
    assert "Outside the faults: fails by lag" in printed
    assert "nodes [0, 1, 2] had no majority in 1 s" in printed
    assert "nodes [3, 4, 5] had no majority in 0 s" in printed
