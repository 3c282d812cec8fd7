"""The quick set of faults, and the checker itself. docs/internals/testing.md describes the long set."""

import copy
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.checker import check
from faults.hosts import Loopback
from faults.record import Event, group_by, of_kind, pack_edges, read_record, unpack_edges
from faults.runner import run_faults
from faults.scenarios import FAULTS
from faults.streams import STREAMS
from sweeping import SMALL, Sweep

QUICK = [
    "kill:2",
    "pause:3",
    "kill-all-and-keep-away:2",
    "kill-units:2",
    "kill-generators:5",
    "old-disk:2",
    "leave-tail:2",
    "flipped-disk:2",
    "supersede-clients:0",
    "kill-all-and-empty-disk:2",
    "restart-clients:2",
]


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("faults")
    load = Sweep(directory, {**SMALL, "count": 8, "rate": 1000}, seconds=1).workload
    faults = [FAULTS[name] for name in QUICK]
    # The job's point without a clock gets only the cores that the other tests leave free.
    return run_faults(
        Loopback(directory), faults, seed=1, hold_s=1, workload=load, scale=1, job_timeout_s=1200
    )


@pytest.fixture(scope="module")
def record(folder: Path) -> list[Event]:
    return read_record(folder)


def test_every_promise_holds_through_faults(folder: Path, record: list[Event]) -> None:
    assert [str(violation) for violation in check(folder, record)] == []
    assert len(of_kind(record, "whole")) == len(QUICK)
    assert sum(job["moves"] for job in of_kind(record, "job")) > 0
    assert any("unread" in refusal["bound"] for refusal in of_kind(record, "refused"))


def find(record: list[Event], kind: str, role: str = "consumer", stream: str = "long-shots") -> list[Event]:
    return [event for event in of_kind(record, kind) if (event["role"], event["stream"]) == (role, stream)]


def drop_an_edge(correction: Event) -> None:
    correction["edges"] = pack_edges(unpack_edges(correction["edges"])[1:])


def lose_acknowledged_rounds(record: list[Event]) -> None:
    find(record, "opened", "producer")[1]["round"] = 1


def acknowledge_without_a_majority(record: list[Event]) -> None:
    of_kind(record, "majority_back")[0]["time"] = of_kind(record, "whole")[1]["time"]


def correct_without_a_majority(record: list[Event]) -> None:
    lost, back = of_kind(record, "majority_lost", "majority_back")[:2]
    find(record, "corrected")[-1]["time"] = (lost["time"] + back["time"]) / 2


def let_an_old_producer_write(record: list[Event]) -> None:
    first, second = find(record, "opened", "producer")[:2]
    late = {**first, "time": second["time"] + 1}
    record.append({**late, "kind": "acknowledged", "round": second["round"] + 10**6})


def skip_a_correction(record: list[Event]) -> None:
    record.remove(find(record, "corrected")[5])


def repeat_a_correction(record: list[Event]) -> None:
    correction = find(record, "corrected")[5]
    record.insert(record.index(correction), correction)


def withhold_the_last_correction(record: list[Event]) -> None:
    record.remove(find(record, "corrected")[-1])


def spoil_a_correction(record: list[Event]) -> None:
    drop_an_edge(find(record, "corrected")[0])


def add_an_edge_twice(record: list[Event]) -> None:
    """The syndrome is still cancelled."""
    correction = find(record, "corrected")[0]
    edges = unpack_edges(correction["edges"])
    correction["edges"] = pack_edges(edges[[0, 0, *range(len(edges))]])


def change_a_second_reading(record: list[Event]) -> None:
    drop_an_edge([event for event in find(record, "corrected", stream="kept") if event["round"] == 0][-1])


def count_a_round_twice(record: list[Event]) -> None:
    find(record, "opened")[-1]["tally"][0] += 1


def count_a_jobs_shot_twice(record: list[Event]) -> None:
    next(iter(of_kind(record, "job")[0]["counts"].values()))[0] += 1


def forget_a_saved_cursor(record: list[Event]) -> None:
    find(record, "opened")[-1].update(round=0, tally=[0, 0])


def refuse_without_a_reason(record: list[Event]) -> None:
    find(record, "refused", "producer", "refused")[0]["bound"] = ""


def fail_the_last_consumer(record: list[Event]) -> None:
    find(record, "finished")[-1].update(kind="error", message="a newer consumer has opened it")


def of_device(record: list[Event], kind: str, name: str) -> list[Event]:
    return of_kind(group_by(record, "device")[name], kind)


def lose_a_devices_measurements(record: list[Event]) -> None:
    of_device(record, "resumed", "hard")[-1]["position"] = [0, 0]


def update_a_device_without_a_majority(record: list[Event]) -> None:
    lost, back = of_kind(record, "majority_lost", "majority_back")[:2]
    of_device(record, "updated", "hard")[-1]["time"] = (lost["time"] + back["time"]) / 2


def decode_other_measurements(record: list[Event]) -> None:
    of_device(record, "began", "soft")[0]["sample"] ^= 1


def count_a_programs_round_twice(record: list[Event]) -> None:
    of_device(record, "updated", "program")[5]["tally"][0] += 1


@pytest.mark.parametrize(
    ("plant", "promise"),
    [
        (lose_acknowledged_rounds, "saved"),
        (acknowledge_without_a_majority, "majority"),
        (correct_without_a_majority, "majority"),
        (let_an_old_producer_write, "fenced"),
        (skip_a_correction, "order"),
        (repeat_a_correction, "order"),
        (withhold_the_last_correction, "delivered"),
        (spoil_a_correction, "syndrome"),
        (add_an_edge_twice, "reference"),
        (change_a_second_reading, "same"),
        (count_a_round_twice, "once"),
        (count_a_jobs_shot_twice, "job"),
        (forget_a_saved_cursor, "once"),
        (refuse_without_a_reason, "refusal"),
        (fail_the_last_consumer, "service"),
        (lose_a_devices_measurements, "saved"),
        (update_a_device_without_a_majority, "majority"),
        (decode_other_measurements, "reference"),
        (count_a_programs_round_twice, "once"),
    ],
)
def test_the_checker_finds_a_planted_violation(
    folder: Path, record: list[Event], plant: Callable[[list[Event]], None], promise: str
) -> None:
    planted = copy.deepcopy(record)
    plant(planted)
    changed = [
        stream
        for stream in STREAMS
        if group_by(planted, "stream")[stream.name] != group_by(record, "stream")[stream.name]
    ]
    assert promise in {violation.promise for violation in check(folder, planted, changed or STREAMS[:1])}
