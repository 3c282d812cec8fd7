"""The judge of runs under faults excuses what it should, and nothing else."""

from typing import Any

from holds import judge, seconds_without_majority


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


def test_a_second_is_left_out_only_if_no_probe_had_its_majority() -> None:
    def log(until: float, *misses: tuple[float, float]) -> Any:
        return [{"from": 1000, "until": until, "misses": misses}]

    slow = log(1010, (1001.1, 1001.2), (1003.1, 1003.2), (1005.9, 1006.1))
    well = log(1010, (1003.1, 1003.2), (1005.9, 1006.1))
    assert seconds_without_majority([slow, well, log(1004)], 1000) == {5, 6}
    assert seconds_without_majority([], 1000) == set()
