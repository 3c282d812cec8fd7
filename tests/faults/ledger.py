"""What the cluster has acknowledged, what each disk surely holds of it, and so what may be lost."""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from faults.tagged_clients import Contents, Tag, cursor_state


class Cursor(NamedTuple):
    stream: int
    shot: int


Fact = Tag | Cursor


@dataclass(frozen=True)
class Disk:
    """Time counts *rests*: spells of over a second in which some nodes serve together."""

    holds: frozenset[Fact] = frozenset()
    heard: dict[int, int] = field(default_factory=dict)  #: The last rest shared with each node.
    copied_at: int | None = None  #: Set from when a copy is made until the cluster is whole with it.


def _is_in(fact: Fact, contents: Contents | None) -> bool:
    if contents is None:
        return False
    if isinstance(fact, Cursor):
        return fact.shot <= contents.cursor
    return fact.shot < min(contents.cursor, contents.end) or fact in contents.tags


class Ledger:
    def __init__(self, nodes: list[int]) -> None:
        self.facts: set[Fact] = set()
        self.disks = dict.fromkeys(nodes, Disk())
        self._rests = 0
        # Since the cluster was last whole:
        self.harmed: set[int] = set()
        self._after_harm: set[Fact] = set()
        self._traceless: set[int] = set()
        self._all_agree = False  # All run, and nothing shows that a majority of them went back.
        self.could_not_tell = False  #: The one exception in docs/internals/log.md has arisen.

    @property
    def majority(self) -> int:
        return len(self.disks) // 2 + 1

    @property
    def may_need_recovery(self) -> bool:
        return self.could_not_tell or len(self.harmed) >= self.majority

    def acknowledge(self, facts: Collection[Fact], running: set[int]) -> None:
        """If a bare majority ran from before they were sent, each of those nodes holds them."""
        self.facts.update(facts)
        self._after_harm.update(facts if self.harmed else ())
        for node in running if len(running) == self.majority else ():
            self.disks[node] = replace(self.disks[node], holds=self.disks[node].holds.union(facts))

    def rest(self, nodes: Iterable[int], facts: frozenset[Fact]) -> None:
        """These nodes served throughout a rest, before which the facts were acknowledged."""
        self._rests += 1
        heard = dict.fromkeys(nodes, self._rests)
        for node in heard:
            disk = self.disks[node]
            self.disks[node] = replace(disk, holds=disk.holds | facts, heard=disk.heard | heard)

    def copy(self, node: int) -> Disk:
        return replace(self.disks[node], copied_at=self._rests)

    def put(self, node: int, disk: Disk, *, leaves_no_trace: bool = False) -> None:
        """Only a rollback across a reboot leaves no trace. Any other old disk waits for all nodes."""
        self.disks[node] = disk
        self._traceless |= {node} if leaves_no_trace else set()
        self.harmed.add(node)
        self._all_agree = False

    def note_running(self, running: set[int]) -> None:
        """The exception arises if traceless old disks that no running peer knows of complete a majority."""

        def passes_for_intact(node: int) -> bool:
            copied_at = self.disks[node].copied_at
            heard = (self.disks[peer].heard.get(node, 0) for peer in running - {node})
            return copied_at is not None and max(heard, default=0) <= copied_at

        intact = len(running - self.harmed)
        unseen = sum(map(passes_for_intact, running & self._traceless))
        self.could_not_tell |= intact < self.majority <= intact + unseen
        self._all_agree |= running == set(self.disks) and all(map(passes_for_intact, self.harmed))

    def _is_on_a_majority(self, fact: Fact) -> bool:
        return sum(fact in disk.holds for disk in self.disks.values()) >= self.majority

    def judge(self, stream: int, contents: Contents | None, *, was_announced: bool) -> Iterator[str]:
        """Gives the violations in a stream, which is None if it is gone, and forgets what it has lost."""
        if contents:
            if contents.state != cursor_state(stream, contents.cursor):
                yield f"mixed: stream {stream} has the state {contents.state!r} at shot {contents.cursor}"
            if contents.cursor > contents.end:
                yield f"skipped: stream {stream} ends at shot {contents.end}, before its cursor"
            for shot, tag in enumerate(contents.tags, contents.cursor):
                if (tag.stream, tag.shot) != (stream, shot):
                    yield f"mixed: shot {shot} of stream {stream} is {tag}"
                    break
        lost = {fact for fact in self.facts if fact.stream == stream and not _is_in(fact, contents)}
        self.facts -= lost
        if self.could_not_tell:  # Any majority may have resumed, so only what each one has is safe.
            lost = {fact for fact in lost if self._is_on_a_majority(fact)}
        if not lost:
            return
        what = f"{len(lost)} from {min(lost)} on" if contents else f"stream {stream}"
        if self.could_not_tell:
            if lost - self._after_harm:
                yield f"lost: {what}, though a majority of the disks held some"
            elif not was_announced:  # They were of one of two histories.
                yield f"silent: {what}, and `recover` didn't name the stream"
        elif len(self.harmed) < self.majority:
            yield f"lost: {what}, with a minority of disks harmed"
        elif holders := [node for node, disk in self.disks.items() if disk.holds & lost]:
            yield f"lost: {what}, though the disks of {holders} held some"
        elif not was_announced and (not self._all_agree or lost & self._after_harm):
            yield f"silent: {what}, and `recover` didn't name the stream"

    def note_whole(self) -> None:
        self.harmed, self._after_harm, self.could_not_tell = set(), set(), False
        self._traceless = set()
        self.disks = {node: replace(disk, copied_at=None) for node, disk in self.disks.items()}
