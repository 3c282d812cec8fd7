"""The faults. Each does its harm before its `yield`, and takes the cause away after it."""

import contextlib
import dataclasses
import fnmatch
import random
import shutil
import signal
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path

from faults import disk_harm
from faults.check_disks import check_disks
from faults.hosts import Namespaces
from faults.machines import SEAL_AFTER_S, SIZE, Machines, pause, send
from faults.traffic import Traffic, expect
from reboots import reboot


@dataclass
class Scene:
    machines: Machines
    traffic: Traffic
    nodes: list[int]  #: The victims.
    rng: random.Random

    @property
    def others(self) -> list[int]:
        return [node for node in self.machines.members if node not in self.nodes]

    @property
    def network(self) -> Namespaces:
        assert isinstance(self.machines.hosts, Namespaces)
        return self.machines.hosts


Steps = Iterator[None]
#: Longer than a grey machine takes to hand its streams over.
_GREY_S = 4
#: Longer than a majority takes to resume by itself.
_HOLDERS_AWAY_S = 12


def stopped(scene: Scene, number: signal.Signals = signal.SIGKILL) -> Steps:
    scene.machines.stop(scene.nodes, number)
    yield
    scene.machines.start(scene.nodes)


def paused(scene: Scene, command: bytes = b"") -> Steps:
    pids = scene.machines.family(scene.nodes, command)
    assert pids or not scene.nodes
    pause(pids)
    yield
    send(pids, signal.SIGCONT)


def children_killed(scene: Scene, command: bytes) -> Steps:
    for _ in range(10):
        send(scene.machines.family(scene.nodes, command), signal.SIGKILL)
        time.sleep(scene.rng.uniform(0, 0.3))
    yield


def cut(scene: Scene, *, ways: str, peers: str = "all") -> Steps:
    everyone, clients = scene.network.others(scene.nodes), [Namespaces.CLIENTS]
    others = {"all": everyone, "clients": clients, "nodes": scene.network.others(scene.nodes + clients)}[
        peers
    ]
    outward, inward = list(product(scene.nodes, others)), list(product(others, scene.nodes))
    scene.network.drop({"both": outward + inward, "out": outward, "in": inward}[ways])
    yield
    scene.network.drop([])


def stuttering(scene: Scene, seconds: float = _GREY_S) -> Steps:
    """The victims run a fifth of the time, and never stop for long enough to seem dead."""
    pids, ended = scene.machines.family(scene.nodes), threading.Event()

    def stutter() -> None:
        while not ended.wait(0.03):
            send(pids, signal.SIGSTOP)
            time.sleep(0.12)
            send(pids, signal.SIGCONT)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    try:
        time.sleep(seconds)
        yield
    finally:
        ended.set()
        thread.join()


def links_slow(scene: Scene) -> Steps:
    def shape(verb: str, *queue: str) -> None:
        for node in scene.nodes:
            words = ["tc", "qdisc", verb, "dev", "eth0", "root", *queue]
            subprocess.run([*scene.network.launcher(node), *words], check=True)

    shape("add", "tbf", "rate", "1mbit", "burst", "8k", "latency", "20ms")
    time.sleep(_GREY_S)
    yield
    shape("del")


def deaths_among_hand_overs(scene: Scene, count: int) -> Steps:
    """Others die at any point of the victims' hand-overs, and start again."""
    for _ in stuttering(scene, scene.rng.uniform(0.5, _GREY_S)):
        dead = scene.machines.draw_victims(count, scene.rng)
        scene.machines.stop(dead)
        time.sleep(1)
    scene.machines.start(dead)
    yield


def spoilt(scene: Scene, harm: Callable[[Path, Path, random.Random], None], part: str) -> Steps:
    machines, parts = scene.machines, {n: scene.machines.data(n) / disk_harm.PARTS[part] for n in scene.nodes}
    if harm is disk_harm.old:
        for _ in paused(scene):
            for node, folder in parts.items():
                shutil.copytree(folder, machines.hosts.disk(node) / "old")
        scene.traffic.expect_new_stream()
        scene.traffic.expect_service()
    machines.stop(scene.nodes)
    for node, folder in parts.items():
        harm(folder, machines.hosts.disk(node) / "old", scene.rng)
        shutil.rmtree(machines.hosts.disk(node) / "old", ignore_errors=True)
    yield
    machines.start(scene.nodes)


def rolled_back(scene: Scene) -> Steps:
    """Only the victims and the holders get the last rounds. The victims go back to before those, and start
    beside two laggards and a new producer. Only the witnesses, or `resume = "all"`, make them wait."""
    machines, traffic = scene.machines, scene.traffic
    laggards = scene.rng.sample(scene.others, 2)
    holders = [node for node in scene.others if node not in laggards]
    snapshots = {node: machines.hosts.disk(node) / "old" for node in scene.nodes}
    machines.stop(laggards)
    traffic.expect_service()
    for _ in paused(scene):
        for node, snapshot in snapshots.items():
            disk_harm.copy_directory(machines.data(node), snapshot)
    traffic.expect_new_stream()
    traffic.expect_service()
    for role in ("producer", "consumer"):
        traffic.kill(role)
    machines.stop(scene.nodes + holders)
    for node, snapshot in snapshots.items():
        disk_harm.rolled_back(machines.data(node), snapshot)
        shutil.rmtree(snapshot)
        if machines.resumes_with_all:
            reboot(machines.data(node))
    machines.start(scene.nodes + laggards)
    with ThreadPoolExecutor(1) as thread:
        opening = thread.submit(traffic.start, "producer")
        time.sleep(_HOLDERS_AWAY_S)
        machines.start(holders)
        opening.result()
    traffic.start("consumer")
    yield


def copies_counted(scene: Scene) -> Steps:
    """The victims are silent, so the latest rounds need the disks of the others."""
    for _ in paused(scene):
        scene.traffic.expect_service()
        check_disks(scene.machines, scene.traffic, paused=scene.nodes)
        yield


def flapping(scene: Scene) -> Steps:
    """The victims are harmed again and again, at any point of their recovery."""
    machines, rng = scene.machines, scene.rng
    for _ in range(12):
        node = rng.choice(scene.nodes)
        machines.stop([node])
        if rng.random() < 0.5 and (machines.data(node) / "journal").exists():
            disk_harm.empty(machines.data(node) / rng.choice(["", "journal"]), Path(), rng)
        machines.start([node])
        time.sleep(rng.uniform(0.1, 1))
    yield


def all_flapping(scene: Scene) -> Steps:
    """Every node is killed again and again, at any point of the cluster's recovery."""
    for _ in range(8):
        scene.machines.stop(scene.machines.members)
        scene.machines.start(scene.machines.members)
        time.sleep(scene.rng.uniform(0.1, 2))
    yield


def disk_full(scene: Scene) -> Steps:
    fillers = [scene.machines.hosts.disk(node) / "filler" for node in scene.nodes]
    for filler in fillers:
        filler.mkdir()

    def is_felt() -> bool:
        for node, filler in zip(scene.nodes, fillers, strict=True):
            # Takes what there is, and fails.
            subprocess.run(["fallocate", "--length=5G", filler / "rest"], capture_output=True, check=False)
            # A journal that reuses its spare segments needs no new room.
            for spare in scene.machines.data(node).glob("journal/*.spare"):
                with contextlib.suppress(FileNotFoundError):  # The node took it first.
                    spare.rename(filler / uuid.uuid4().hex)
        return all(
            n["state"] == "failing" for n in scene.machines.status()["nodes"] if n["id"] in scene.nodes
        )

    expect("the nodes to report their full disks", is_felt)
    yield
    for filler in fillers:
        shutil.rmtree(filler)


def only_full_disks_are_left(scene: Scene) -> Steps:
    """A node can free room on its full disk, so a full majority may still save. What counts is that it did:
    its journals alone must give new clients all that the old ones were told is saved."""
    machines, roles = scene.machines, ("producer", "consumer")
    for _ in disk_full(scene):
        time.sleep(3)
        for role in roles:
            scene.traffic.kill(role)
        machines.stop(machines.members)
    for node in scene.others:
        disk_harm.empty(machines.data(node) / "journal", Path(), scene.rng)
    machines.start(machines.members)
    for role in roles:
        scene.traffic.start(role)
    yield


def full_disks_are_freed(scene: Scene) -> Steps:
    """The same nodes and clients must carry on, with no restart."""
    for _ in disk_full(scene):
        time.sleep(3)
    yield


def disk_stuck(scene: Scene) -> Steps:
    """The victims run, but none of their writes ends."""
    with contextlib.ExitStack() as thaws:
        for disk in map(scene.machines.hosts.disk, scene.nodes):
            subprocess.run(["fsfreeze", "--freeze", disk], check=True)
            thaws.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk], check=True)
        yield


def rolling_restart(scene: Scene) -> Steps:
    """Trusts `safe_to_stop`, and waits for nothing else."""

    def is_safe(node: int) -> object:
        return scene.machines.node(node)["safe_to_stop"]

    for node in scene.machines.members:
        expect(f"node {node} to be safe to stop", partial(is_safe, node))
        scene.machines.stop([node], signal.SIGTERM)
        scene.machines.start([node])
    yield


def replaced(scene: Scene) -> Steps:
    """The victims die and are replaced. Then they return for a while, knowing nothing of that."""
    old_file = scene.machines.file.with_name("old.toml")
    shutil.copy(scene.machines.file, old_file)
    scene.machines.stop(scene.nodes)
    yield
    for node in scene.nodes:
        scene.machines.change("replace", node, arriving=max(scene.machines.members) + 1)
    scene.machines.members = scene.others
    scene.machines.start(scene.nodes, old_file)
    time.sleep(3)
    scene.traffic.expect_new_stream()
    scene.machines.stop(scene.nodes)


def exchanged(scene: Scene) -> Steps:
    for node in scene.nodes:
        scene.machines.change("add", arriving=max(scene.machines.members) + 1)
        scene.machines.change("drain", node)
    yield
    for node in scene.nodes:
        scene.machines.change("remove", node)
        scene.machines.stop([node])
        scene.machines.members.remove(node)


def clients_restarted(scene: Scene) -> Steps:
    """The victims are away, so others must serve the kept streams again."""
    for _ in paused(scene):
        for role in ("producer", "consumer"):
            scene.traffic.kill(role)
            scene.traffic.start(role)
        yield


def tail_left_on_victims(scene: Scene) -> Steps:
    """A producer dies with rounds saved on the victims alone, and its successor can't hear those."""
    machines = scene.machines
    others = scene.others
    machines.stop(others)
    time.sleep(1)
    scene.traffic.kill("producer")
    for _ in paused(scene):
        machines.start(others)
        scene.traffic.start("producer")
        yield


def supersede(traffic: Traffic, role: str, *, asleep: bool) -> None:
    """A second process opens the streams while the first lives. The first must be told, and so end."""
    first = traffic.latest[role]
    if asleep:
        pause([first.pid])
    traffic.start(role)
    traffic.expect_service()
    first.send_signal(signal.SIGCONT)
    expect(f"the old {role} to learn that it is fenced", lambda: first.poll() is not None)


def clients_superseded(scene: Scene) -> Steps:
    for _ in paused(scene):
        for role, asleep in product(("producer", "consumer"), (True, False)):
            supersede(scene.traffic, role, asleep=asleep)
        yield


def producer_silent(scene: Scene) -> Steps:
    """The nodes must seal its shots, so that all it had acknowledged is corrected."""
    pids = [scene.traffic.latest["producer"].pid]
    for _ in stopped(scene):
        pause(pids)
        time.sleep(SEAL_AFTER_S)
        scene.traffic.expect_all_corrected()
        send(pids, signal.SIGCONT)
        yield


def majority_returns(scene: Scene) -> Steps:
    """All die at once, and the victims stay away. The catalog's last change is a survivor's rejoining."""
    others = scene.others
    scene.machines.stop(others[:1])
    scene.machines.start(others[:1])
    scene.machines.expect_whole()
    scene.machines.stop(scene.machines.members)
    scene.machines.start(others)
    yield
    scene.machines.start(scene.nodes)


def all_die_and_victims_are_spoilt(scene: Scene, harm: Callable[[Path, Path, random.Random], None]) -> Steps:
    others = scene.others
    for _ in spoilt(scene, harm, "disk"):
        scene.machines.stop(others)
    scene.machines.start(others)
    yield


def mixed(scene: Scene) -> Steps:
    """Each victim gets a fault of its own, and a client dies after each. They are mended in any order."""
    kinds = ("kill:1", "pause*:1", "cut*:1", "empty*:1", "old*:1", "trunc*:1", "flip*:1", "flap:1", "full*:1")
    under_way = []
    for node in scene.nodes:
        name = scene.rng.choice(fnmatch.filter(FAULTS, scene.rng.choice(kinds)))
        print(f"  {name} [{node}]", flush=True)
        under_way.append(FAULTS[name].steps(dataclasses.replace(scene, nodes=[node])))
        next(under_way[-1])
        role = scene.rng.choice(["producer", "consumer"])
        scene.traffic.kill(role)
        scene.traffic.start(role)
    scene.rng.shuffle(under_way)
    next(under_way.pop(), None)
    yield
    for steps in under_way:
        next(steps, None)


@dataclass(frozen=True)
class Fault:
    name: str
    steps: Callable[[Scene], Steps]
    victims: int

    @property
    def takes_majority(self) -> bool:
        """Generators hold no votes, and a full disk may still save."""
        return self.victims > SIZE // 2 and not self.name.startswith(("kill-generators", "full-disk"))

    @property
    def changes_machines(self) -> bool:
        return self.steps in (replaced, exchanged)

    @property
    def needs_clients(self) -> bool:
        return self.steps in (clients_restarted, clients_superseded, producer_silent)

    def inflict(self, scene: Scene) -> contextlib.AbstractContextManager[None]:
        return contextlib.contextmanager(self.steps)(scene)


def _all_faults() -> dict[str, Fault]:
    etcd = b"--data-dir"
    minority, any_number = (1, 2), (1, 2, 3, SIZE)
    kinds: list[tuple[str, Callable[[Scene], Steps], tuple[int, ...]]] = [
        ("kill", stopped, any_number),
        ("pause", paused, any_number),
        ("pause-node-process", partial(paused, command=b"node"), minority),
        ("pause-units", partial(paused, command=b"unit"), minority),
        ("pause-etcd", partial(paused, command=etcd), minority),
        ("kill-units", partial(children_killed, command=b"unit"), minority),
        ("kill-etcd", partial(children_killed, command=etcd), minority),
        ("kill-generators", partial(children_killed, command=b"generator"), (1, 2, SIZE)),
        ("cut", partial(cut, ways="both"), any_number),
        ("cut-outward", partial(cut, ways="out"), (1, 2, 3)),
        ("cut-inward", partial(cut, ways="in"), (1, 2, 3)),
        ("cut-from-clients", partial(cut, ways="both", peers="clients"), minority),
        ("cut-from-nodes", partial(cut, ways="both", peers="nodes"), minority),
        *(
            (f"{harm.__name__}-{part}", partial(spoilt, harm=harm, part=part), minority)
            for harm, part in product(disk_harm.HARMS, disk_harm.PARTS)
        ),
        *(
            (
                f"kill-all-and-{harm.__name__}-disk",
                partial(all_die_and_victims_are_spoilt, harm=harm),
                minority,
            )
            for harm in disk_harm.HARMS
        ),
        ("stutter", stuttering, minority),
        ("slow-link", links_slow, minority),
        ("stutter-and-kill-two", partial(deaths_among_hand_overs, count=2), minority),
        ("stutter-and-kill-all", partial(deaths_among_hand_overs, count=SIZE), minority),
        ("kill-all-and-keep-away", majority_returns, minority),
        ("flap", flapping, minority),
        ("flap-all", all_flapping, (0,)),
        ("full-disk", disk_full, minority),
        ("full-disk", only_full_disks_are_left, (3,)),
        ("full-disk-and-freed", full_disks_are_freed, (3, SIZE)),
        ("stuck-disk", disk_stuck, (3,)),
        ("rolling-restart", rolling_restart, (0,)),
        ("restart-clients", clients_restarted, (0, 1, 2)),
        ("supersede-clients", clients_superseded, (0, 2)),
        ("silence-producer", producer_silent, (0, 2)),
        ("leave-tail", tail_left_on_victims, minority),
        ("mixed", mixed, (2,)),
        ("replace", replaced, minority),
        ("add-drain-remove", exchanged, minority),
        ("roll-back", rolled_back, minority),
        ("count-copies", copies_counted, (0, 1, 2)),
    ]
    faults = (Fault(f"{name}:{count}", steps, count) for name, steps, counts in kinds for count in counts)
    return {fault.name: fault for fault in faults}


FAULTS = _all_faults()
