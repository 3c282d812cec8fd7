"""A few schedules of copies and restores, and the ledger that judges them. See docs/internals/testing.md."""

from pathlib import Path

import pytest

from faults.ledger import Cursor, Disk, Ledger
from faults.restores import play_schedules
from faults.tagged_clients import Contents, Tag

SHOTS = [Tag(stream=7, writer=1, shot=shot) for shot in range(3)]
WHOLE = Contents(cursor=1, state=b"7 at 1", end=3, tags=SHOTS[1:])


def test_random_restores_mix_and_lose_nothing(tmp_path: Path) -> None:
    assert play_schedules(tmp_path, [1, 2], jobs=2, changes_machines=False) == []


def ledger_with_old_disks(old: list[int], running: set[int], *, rebooted: bool = True) -> Ledger:
    """The copies were made before nodes 0 and 1 saved three shots and a cursor, while node 2 was away."""
    ledger = Ledger([0, 1, 2])
    copies = {node: ledger.copy(node) for node in old}
    ledger.acknowledge([*SHOTS, Cursor(7, 1)], {0, 1})
    ledger.rest({0, 1}, frozenset())
    for node, copy in copies.items():
        ledger.put(node, copy, leaves_no_trace=rebooted)
    ledger.note_running(running)
    return ledger


def verdicts(ledger: Ledger, contents: Contents | None, *, was_announced: bool = False) -> list[str]:
    return [text.partition(":")[0] for text in ledger.judge(7, contents, was_announced=was_announced)]


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        (WHOLE, []),
        (None, ["lost"]),
        (Contents(1, b"7 at 1", 2, SHOTS[1:2]), ["lost"]),
        (Contents(0, b"", 3, SHOTS), ["lost"]),
        (Contents(1, b"7 at 1", 3, [SHOTS[1], Tag(7, 2, 2)]), ["lost"]),
        (Contents(4, b"7 at 4", 3, []), ["skipped"]),
        (Contents(1, b"8 at 1", 3, SHOTS[1:]), ["mixed"]),
        (Contents(1, b"7 at 1", 4, [*SHOTS[1:], Tag(8, 1, 3)]), ["mixed"]),
    ],
)
def test_the_ledger_finds_a_planted_violation(contents: Contents | None, expected: list[str]) -> None:
    assert verdicts(ledger_with_old_disks([0], {0, 1, 2}), contents) == expected


def test_the_ledger_excuses_an_old_disk_only_if_no_running_peer_knows() -> None:
    assert verdicts(ledger_with_old_disks([0], {0, 2}), None) == []
    assert verdicts(ledger_with_old_disks([0], {0, 1}), None) == ["lost"]


def test_the_ledger_excuses_no_old_disk_without_a_reboot() -> None:
    assert verdicts(ledger_with_old_disks([0], {0, 2}, rebooted=False), None) == ["lost"]


def test_only_a_loss_from_every_holder_that_no_peer_can_see_may_be_silent() -> None:
    assert verdicts(ledger_with_old_disks([0, 1], {0, 1, 2}, rebooted=False), None) == []
    assert verdicts(ledger_with_old_disks([0, 1], {0, 1}, rebooted=False), None) == ["silent"]


def test_the_exception_excuses_nothing_that_the_old_disk_holds() -> None:
    ledger = Ledger([0, 1, 2])
    ledger.acknowledge(SHOTS[:2], {0, 1})
    copy = ledger.copy(0)
    ledger.acknowledge(SHOTS[2:], {0, 1})
    ledger.put(0, copy, leaves_no_trace=True)
    ledger.note_running({0, 2})
    assert verdicts(ledger, Contents(0, b"", 2, SHOTS[:2])) == []
    assert verdicts(ledger, Contents(0, b"", 1, SHOTS[:1])) == ["lost"]


@pytest.mark.parametrize(("was_announced", "expected"), [(True, []), (False, ["silent"])])
def test_the_exception_excuses_no_silent_loss_of_later_shots(
    was_announced: bool, expected: list[str]
) -> None:
    ledger = ledger_with_old_disks([0], {0, 2})
    ledger.acknowledge([Tag(7, 2, 3)], {0, 2})
    assert verdicts(ledger, WHOLE, was_announced=was_announced) == expected


@pytest.mark.parametrize(
    ("emptied", "was_announced", "expected"),
    [([0, 2], True, ["lost"]), ([0, 1], True, []), ([0, 1], False, ["silent"])],
)
def test_a_majority_may_lose_only_what_no_disk_holds_and_must_say_so(
    emptied: list[int], was_announced: bool, expected: list[str]
) -> None:
    ledger = ledger_with_old_disks([], {0, 1, 2})
    for node in emptied:
        ledger.put(node, Disk())
    assert verdicts(ledger, None, was_announced=was_announced) == expected
