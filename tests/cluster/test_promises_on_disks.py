"""The quick faults that are judged from the disks, or that only a node's witness can show."""

import json
from pathlib import Path

import pytest

from faults.checker import check
from faults.hosts import Loopback
from faults.majority import count_copies
from faults.record import of_kind, read_record
from faults.runner import run_faults
from faults.scenarios import FAULTS
from sweeping import SMALL, Sweep


def test_rounds_are_on_a_majority_of_disks_and_outlast_a_rollback(tmp_path: Path) -> None:
    load = Sweep(tmp_path, {**SMALL, "count": 8, "rate": 1000}, seconds=1).workload
    faults = [FAULTS[name] for name in ("count-copies:0", "count-copies:2", "roll-back:2")]
    folder = run_faults(
        Loopback(tmp_path), faults, seed=1, hold_s=1, workload=load, scale=1, job_timeout_s=1200
    )
    record = read_record(folder)
    assert [str(violation) for violation in check(folder, record)] == []
    assert len(of_kind(record, "whole")) == len(faults)
    assert any(census["job_streams"] for census in of_kind(record, "copies"))


def holding(*held: bool, committed: bool) -> str:
    """A stream of three replicas, with batches of ten rounds."""
    entries = [{"hash": n, "end": 10 * n, "committed": committed, "held": h} for n, h in enumerate(held, 1)]
    stream = {"stream": 7, "token": 1, "placement": 1, "replicas": [0, 1, 2], "needed_from": 0}
    return json.dumps(stream | {"entries": entries})


@pytest.mark.parametrize(
    ("second", "committed", "acknowledged", "is_short"),
    [
        ((True, True), True, 20, False),
        ((False, True), True, 0, True),
        ((True,), False, 10, False),
        ((True,), False, 20, True),
        ((True, False), False, 20, True),
    ],
)
def test_the_census_finds_a_batch_on_no_majority(
    second: tuple[bool, ...], committed: bool, acknowledged: int, is_short: bool
) -> None:
    holdings = {0: holding(True, True, committed=committed), 1: holding(*second, committed=committed)}
    assert bool(count_copies(holdings, {7: acknowledged}).short) == is_short


@pytest.mark.parametrize(
    ("live", "others", "is_short"),
    [
        ([7], "", True),
        ([], holding(False, committed=True), True),
        ([], "", False),
    ],
    ids=["lost by the others", "deleted after the disks were read", "discarded by the others"],
)
def test_the_census_excuses_only_a_deleted_stream_that_a_replica_has_discarded(
    live: list[int], others: str, is_short: bool
) -> None:
    holdings = {0: holding(True, committed=True), 1: others, 2: others}
    assert bool(count_copies(holdings, live=live).short) == is_short
