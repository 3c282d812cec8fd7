"""Plays seeded schedules of copies, restores, wipes and restarts of real nodes' directories."""

import itertools
import json
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import tagged_clients
from faults.disk_harm import copy_directory, rolled_back
from faults.hosts import Loopback
from faults.ledger import Cursor, Disk, Ledger
from faults.machines import Machines, pause, send
from faults.tagged_clients import Client, Tag, stream_name
from faults.traffic import TIMEOUT_S, Stuck, expect
from reboots import reboot

_REST_S = 1.5
#: How long a client tries when the cluster needn't serve.
_TRY_S = 2.5
#: How an old disk comes back: as copied files, as a snapshot, or as a snapshot on a rebooted machine.
OLD_DISKS = ("copied", "rolled_back", "rebooted")


class Schedule:
    """Its steps depend on the seed alone, not on what the cluster does."""

    def __init__(self, directory: Path, seed: int, *, changes_machines: bool, old_disks: str) -> None:
        directory.mkdir(parents=True)
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self._changes_machines, self._old_disks = changes_machines, old_disks
        self._rng = random.Random(seed)
        size = self._rng.choice([3, 3, 5])
        self._machines = Machines(directory, Loopback(directory), replicas=None, size=size, units=1)
        self._nodes = self._machines.members
        self._ledger = Ledger(self._nodes)
        self._running: set[int] = set()
        self._copies: dict[int, list[tuple[Path, Disk]]] = {node: [] for node in self._nodes}
        self._foreign: dict[int, Path] = {}
        self._on_foreign_disk: list[int] = []
        self._streams: list[int] = []
        self._serials = itertools.count(1)  # Of writers and copies.
        self._steady: tuple[Client, int, int] | None = None  # With its stream and its writer.

    def play(self) -> None:
        try:
            if self._rng.random() < 0.3:
                self._run_earlier_cluster()
            self._start(self._nodes)
            self._machines.expect_whole()
            self._episode()
            if self._changes_machines:
                self._change_machines()
            self._episode()
        except Stuck as stuck:
            self.violations.append(f"service: {stuck}")
            self._tell(self._machines.run("status", check=False).stdout)
        finally:
            if self._steady:
                self._steady[0].finish()
            self._machines.destroy()

    def _tell(self, text: str) -> None:
        with (self._machines.directory / "story.log").open("a") as story:
            print(f"{time.strftime('%T')} {text}", file=story)

    def _some(self, nodes: Iterable[int], least: int = 1, most: int = 5) -> list[int]:
        pool = sorted(nodes)
        return self._rng.sample(pool, self._rng.randint(min(least, len(pool)), min(most, len(pool))))

    def _start(self, nodes: list[int]) -> None:
        self._tell(f"start {nodes}")
        self._machines.start(nodes)
        self._running |= set(nodes)
        self._ledger.note_running(self._running)

    def _kill(self, nodes: Iterable[int]) -> None:
        if victims := sorted(self._running.intersection(nodes)):
            self._tell(f"kill {victims}")
            self._machines.stop(victims)
            self._running -= set(victims)
            self._ledger.note_running(self._running)

    def _run_earlier_cluster(self) -> None:
        """Leaves the directories of a cluster with the same name, addresses and names of streams."""
        self._machines.start(self._nodes)
        self._machines.expect_whole()
        for stream in range(1000, 1000 + self._rng.randint(1, 12)):
            Client(tagged_clients.append, self._machines.file, stream, 0, 4).finish(TIMEOUT_S)
            Client(tagged_clients.confirm, self._machines.file, stream).finish(TIMEOUT_S)
        time.sleep(_REST_S)
        self._machines.stop(self._nodes)
        for node in self._nodes:
            self._foreign[node] = self._machines.data(node).rename(self._machines.hosts.disk(node) / "other")

    def _change_machines(self) -> None:
        """Three nodes become five, or some are replaced. The others' copies know nothing of it."""
        grows = len(self._nodes) == 3 and self._rng.random() < 0.5
        for leaving in [None, None] if grows else self._some(self._nodes, most=2):
            arriving = max(self._nodes) + 1
            self._tell(f"node {arriving} arrives, in place of {leaving}")
            self._machines.change(*(["add"] if grows else ["replace", leaving]), arriving=arriving)
            self._running.add(arriving)
            self._copies[arriving], self._ledger.disks[arriving] = [], Disk()
            if leaving is not None:
                self._kill([leaving])
                self._nodes.remove(leaving)
                del self._ledger.disks[leaving]
            self._machines.expect_whole()
        self.counts["growths" if grows else "replacements"] += 1

    def _pick_stream(self, *, new: bool) -> int:
        if new or not self._streams:
            self._streams.append(len(self._streams))
            return self._streams[-1]
        steady = self._steady and self._steady[1]
        return self._rng.choice([stream for stream in self._streams if stream != steady] or self._streams)

    def _use(self) -> None:
        """Appends to a stream, and may move its cursor. That must work while a majority runs intact."""
        ledger, file = self._ledger, self._machines.file
        stream, writer = self._pick_stream(new=self._rng.random() < 0.5), next(self._serials)
        count, confirms = self._rng.randint(2, 5), self._rng.random() < 0.5
        must_work = len(self._running - ledger.harmed) >= ledger.majority and not ledger.could_not_tell
        seconds = TIMEOUT_S if must_work else _TRY_S
        producer = Client(tagged_clients.append, file, stream, writer, count)
        shots = producer.finish(seconds)
        cursors = Client(tagged_clients.confirm, file, stream).finish(seconds) if confirms and shots else []
        self._tell(f"writer {writer} of stream {stream}: shots {shots}, cursors {cursors} {producer.error}")
        ledger.acknowledge([Tag(stream, writer, shot) for shot in shots], self._running)
        ledger.acknowledge([Cursor(stream, shot) for shot in cursors], self._running)
        self.counts.update(shots=len(shots), cursors=len(cursors))
        if must_work and len(shots) < count:
            raise Stuck(f"a healthy majority didn't serve stream {stream}: {producer.error}")

    def _hear_steady_producer(self, *, ending: bool = False) -> None:
        if self._steady:
            client, stream, writer = self._steady
            shots = client.finish() if ending else client.reports()
            self._tell(f"steady writer {writer} of stream {stream}: up to {shots[-1:]} {client.error}")
            self._ledger.facts |= {Tag(stream, writer, shot) for shot in shots}
            self.counts.update(shots=len(shots))
            if ending and client.error and not self._ledger.may_need_recovery:
                self.violations.append(f"service: a producer didn't outlast a minority: {client.error}")

    def _expect_steady_producer_to_go_on(self) -> None:
        """Or to be told why it can't, before any reader gives the nodes its model."""
        if self._steady:
            client = self._steady[0]
            self._hear_steady_producer()
            before = self.counts["shots"]

            def goes_on() -> bool:
                self._hear_steady_producer()
                return self.counts["shots"] > before or bool(client.error)

            expect("the steady producer to go on or to fail", goes_on)

    def _serving(self) -> set[int]:
        return {node["id"] for node in self._machines.status()["nodes"] if node["state"] == "serving"}

    def _rest(self) -> None:
        expect("the running nodes to serve", lambda: self._serving() >= self._running)
        self._hear_steady_producer()
        facts = frozenset(self._ledger.facts)
        time.sleep(_REST_S)
        self._ledger.rest(self._running, facts)
        self._tell(f"rest {sorted(self._running)}")

    def _copy(self, nodes: list[int]) -> None:
        """As a snapshot of the file system would, or while they are stopped."""
        running = self._running.intersection(nodes)
        # The nodes first, since one can't stop while its vfork waits for a stopped child.
        pause([pid for node in running for pid in self._machines.family([node])[:1]])
        frozen = self._machines.family(running)
        pause(frozen)
        for node in nodes:
            copy = self._machines.hosts.disk(node) / f"copy{next(self._serials)}"
            copy_directory(self._machines.data(node), copy)
            self._copies[node].append((copy, self._ledger.copy(node)))
            self._tell(f"{copy.name} of node {node}")
        send(frozen, signal.SIGCONT)

    def _work(self) -> None:
        """One step, with no disk harmed. A majority runs before and after it."""
        step = self._rng.choice(["use", "use", "use", "rest", "snapshot", "cold copy", "away"])
        if step == "use":
            self._use()
        elif step == "rest":
            self._rest()
        elif step == "snapshot":
            self._copy(self._some(self._nodes))
        elif step == "cold copy":
            nodes = self._some(self._nodes)
            self._kill(nodes)
            self._copy(nodes)
            self._start(nodes)
        else:
            self._start(sorted(set(self._nodes) - self._running))
            self._kill(self._some(self._nodes, most=self._ledger.majority - 1))

    def _harm_disks(self) -> None:
        """At least one disk of this cluster is left, old or not, and at most one of another comes."""
        most = self._rng.choice([self._ledger.majority - 1, len(self._nodes)])
        victims = self._some(self._nodes, most=most)
        self._kill(self._rng.choice([self._nodes, self._nodes, victims + self._some(self._nodes, least=0)]))
        for index, node in enumerate(victims):
            harms = ["old"] * 3 + ["empty"] * (index < len(self._nodes) - 1)
            harm = self._rng.choice(harms + ["foreign"] * 4 * (index == 0 and node in self._foreign))
            source, disk = self._rng.choice(self._copies[node]) if harm == "old" else (None, Disk())
            if harm == "foreign":
                source, self._on_foreign_disk = self._foreign[node], [node]
            shutil.rmtree(self._machines.data(node), ignore_errors=True)
            if harm == "old" and self._old_disks != "copied":
                harm = self._old_disks
                rolled_back(self._machines.data(node), source or Path())
            elif source:
                copy_directory(source, self._machines.data(node))
            if harm == "rebooted":
                reboot(self._machines.data(node))
            self._ledger.put(node, disk, leaves_no_trace=harm == "rebooted")
            self._tell(f"node {node} gets a disk that is {harm}: {source and source.name}")
            self.counts[f"{harm} disks"] += 1

    def _come_back(self) -> None:
        """In any order, with clients trying their luck, and with more kills."""
        while away := set(self._nodes) - self._running:
            self._start(self._some(away))
            if len(self._running) >= self._ledger.majority and self._rng.random() < 0.7:
                time.sleep(self._rng.uniform(0, 2))
                self._use()
            else:
                time.sleep(self._rng.uniform(0, 1))
            if self._rng.random() < 0.15:
                self._kill(self._some(self._running))

    def _recover(self) -> str:
        """As an operator would. Returns what the command said."""
        expect(
            "every node to answer",
            lambda: all(node["state"] != "unreachable" for node in self._machines.status()["nodes"]),
        )
        time.sleep(2)
        gone = [f"--gone={node}" for node in range(max(self._nodes)) if node not in self._nodes]
        result = self._machines.run("recover", "--yes", *gone, "--timeout_s", TIMEOUT_S, check=False)
        self._tell(f"recover: {result.stdout}{result.stderr}")
        if "the data of different clusters" in result.stderr and self._on_foreign_disk:
            nodes, self._on_foreign_disk = self._on_foreign_disk, []
            self._kill(nodes)
            shutil.rmtree(self._machines.data(nodes[0]))
            self._start(nodes)
            self.counts["foreign disks emptied on request"] += 1
            return self._recover()
        if result.returncode != 0:
            raise Stuck(f"recover failed: {result.stderr}")
        self.counts["recoveries"] += "The cluster serves" in result.stdout
        return result.stdout

    def _list_streams(self, field: str) -> dict[str, int]:
        listed = json.loads(self._machines.run("stream", "list", "--json").stdout)
        return {stream["name"]: stream[field] for stream in listed}

    def _judge_streams(self, recover_said: str, earlier_ids: dict[str, int]) -> None:
        """`recover` names the kept streams that may have lost rounds. It can't name the others."""
        listed, rounds = self._list_streams("id"), self._list_streams("acknowledged")
        kept = {
            name for name, _ in listed.items() & earlier_ids.items()
        }  # A client may have made others anew.
        before = len(self._ledger.facts)
        for stream in self._streams:
            contents = None
            if stream_name(stream) in listed:
                reader = Client(tagged_clients.read, self._machines.file, stream, rounds[stream_name(stream)])
                if not (found := reader.finish(TIMEOUT_S)):
                    raise Stuck(f"stream {stream} can't be read: {reader.error}")
                contents = found[0]
            self._tell(f"stream {stream}: {contents and (contents.cursor, contents.end)}")
            notice = f" {stream_name(stream)} of " if stream_name(stream) in kept else "Streams opened after"
            self.violations += self._ledger.judge(stream, contents, was_announced=notice in recover_said)
        self.counts["episodes with a loss"] += len(self._ledger.facts) < before

    def _episode(self) -> None:
        """From a whole cluster to a whole cluster. A steady producer may outlive the harm."""
        ledger = self._ledger
        self._use()
        if self._rng.random() < 0.5:
            stream, writer = self._pick_stream(new=True), next(self._serials)
            client = Client(tagged_clients.append, self._machines.file, stream, writer, 60_000)
            self._steady = client, stream, writer
        self._copy([node for node in self._nodes if not self._copies[node]])
        for _ in range(self._rng.randint(2, 6)):
            self._work()
        if self._rng.random() < 0.6:
            self._rest()
        self._use()
        ids = self._list_streams("id")
        self._harm_disks()
        self._come_back()
        kind = "majority" if len(ledger.harmed) >= ledger.majority else "minority"
        kind += " harmed, under the exception" if ledger.could_not_tell else " harmed"
        self._tell(kind)
        self.counts[kind] += 1
        said = self._recover() if ledger.may_need_recovery else ""
        self._machines.expect_whole()
        self._expect_steady_producer_to_go_on()
        self._use()
        self._hear_steady_producer(ending=True)
        self._steady, self._on_foreign_disk = None, []
        self._judge_streams(said, ids)
        ledger.note_whole()


def play_schedules(
    directory: Path, seeds: Iterable[int], *, jobs: int, changes_machines: bool, old_disks: str = "copied"
) -> list[str]:
    """Returns the violations. The story and the nodes' logs of each schedule stay in a folder."""

    def play(seed: int) -> Schedule:
        schedule = Schedule(
            directory / f"seed{seed}", seed, changes_machines=changes_machines, old_disks=old_disks
        )
        schedule.play()
        schedule.violations = [f"seed {seed}: {violation}" for violation in schedule.violations]
        print(*schedule.violations or [f"seed {seed}: passed"], sep="\n", flush=True)
        return schedule

    with ThreadPoolExecutor(jobs) as threads:
        played = list(threads.map(play, seeds))
    print(f"{len(played)} schedules:", dict(sum((schedule.counts for schedule in played), Counter())))
    return [violation for schedule in played for violation in schedule.violations]
