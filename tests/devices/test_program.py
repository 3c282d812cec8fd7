"""Programs of blocks, against their joined circuits."""

import asyncio
import functools
import os
import random
import signal
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from device_circuits import events_of
from harness import Cluster, paused
from program import compare, joined, lattice_surgery
from project import test_tutorials

Blocks = dict[str, stim.Circuit]
After = dict[str, list[str]]
Open = Callable[..., seamgrid.ProgramRun]
AFTER = lattice_surgery.AFTER


@pytest.fixture(params=["in_process", "on_a_cluster"])
def open_run(request: pytest.FixtureRequest) -> Open:
    if request.param == "in_process":
        return seamgrid.Program.open
    cluster = seamgrid.Cluster(request.getfixturevalue("cluster_file"))
    return lambda program, **options: cluster.open_program(uuid.uuid4().hex, program, **options)


@functools.cache
def surgery(*arguments: object) -> tuple[Blocks, After, seamgrid.Program]:
    blocks = lattice_surgery.blocks(*arguments)
    return blocks, AFTER, seamgrid.Program(blocks, after=AFTER)


@functools.cache
def odd_blocks() -> tuple[Blocks, After, seamgrid.Program]:
    """Signs and feedback cross the joins, detectors lie between measurements, and some blocks have none."""
    cycle = "X_ERROR(0.02) 0 1 2 \n MZZ(0.02) 0 1 \n DETECTOR rec[-1] rec[-3] \n"
    cycle += "MZZ(0.02) 1 2 \n DETECTOR rec[-1] rec[-3] \n"
    texts = {
        "prepare": "CX sweep[0] 0 sweep[1] 1 \n MPAD 0 0",
        "one": cycle,
        "three": f"REPEAT 3 {{ \n {cycle} }}",
        "kick": "X 0",
        "steer": "CX rec[-2] 0 rec[-2] 1 rec[-2] 2",
        "read": "M(0.02) 0 1 2 \n DETECTOR rec[-3] rec[-2] rec[-5] \n DETECTOR rec[-2] rec[-1] rec[-4]",
        "report": "OBSERVABLE_INCLUDE(0) rec[-1]",
    }
    after = {
        "prepare": ["three"],
        "one": ["one", "three", "read"],
        "three": ["one", "kick", "steer"],
        "kick": ["three"],
        "steer": ["three"],
        "read": ["report"],
    }
    blocks = {name: stim.Circuit(text) for name, text in texts.items()}
    return blocks, after, seamgrid.Program(blocks, after=after)


def random_path(after: After, seed: int, least: int) -> list[str]:
    draw, path = random.Random(seed), [next(iter(after))]
    while choices := after.get(path[-1]):
        path.append(
            draw.choice([name for name in choices if len(path) >= least or name not in ("end", "read")])
        )
    return path


def split(blocks: Blocks, path: list[str], record: np.ndarray) -> list[tuple[str, np.ndarray]]:
    ends = np.cumsum([blocks[name].num_measurements for name in path[:-1]])
    return list(zip(path, np.split(record, ends), strict=True))


def run_shot(
    run: seamgrid.ProgramRun, uses: list[tuple[str, np.ndarray]], sweep_bits: np.ndarray | None = None
) -> list[seamgrid.Update]:
    for name, bits in uses:
        run.append(name, bits, sweep_bits=None if run.position.block else sweep_bits)
    updates = [run.read(60)]
    while not updates[-1].completes_shot:
        assert not updates[-1].failed
        updates.append(run.read(60))
    for update in updates:
        update.shot = 0
    return updates


@pytest.mark.parametrize(
    "make",
    [lambda: surgery(3, 0.01, 0.1), lambda: surgery(3, 0.01, 0.1, "X", "X", 1), odd_blocks],
    ids=["surgery", "one_round_of_idling", "odd"],
)
def test_any_order_gives_stims_events(
    open_run: Open, make: Callable[[], tuple[Blocks, After, seamgrid.Program]]
) -> None:
    blocks, after, program = make()
    run = open_run(program)
    for seed in range(40):
        path = random_path(after, seed, 2 * seed)
        circuit = sum((blocks[name] for name in path), stim.Circuit())
        record = circuit.compile_sampler(seed=seed).sample(1)
        sweep_bits = np.random.default_rng(seed).random((1, circuit.num_sweep_bits)) < 0.5
        events = circuit.compile_m2d_converter().convert(
            measurements=record, sweep_bits=sweep_bits, append_observables=False
        )
        updates = run_shot(run, split(blocks, path, record[0]), sweep_bits)
        assert np.array_equal(events_of(updates, *events.shape), events)
        outcomes = [outcome for update in updates for outcome in update.outcomes]
        observables = range(program.num_observables)
        assert sorted(each[:2] for each in outcomes) == [
            (use, k)
            for use, name in enumerate(path)
            for k in observables
            if f"INCLUDE({k})" in str(blocks[name])
        ]
        assert list(updates[-1].observables) == [
            sum(each.value for each in outcomes if each.observable == k) % 2 for k in observables
        ]


@pytest.mark.parametrize(("start", "end"), ["ZZ", "XZ", "XX"])
def test_any_one_fault_is_corrected_though_outcomes_are_random(start: str, end: str) -> None:
    blocks, _, program = surgery(3, 0.001, 0.001, start, end, 1)
    path = [
        "start",
        "idle",
        "idle",
        "merge",
        "split",
        "idle",
        "flip",
        "idle",
        "idle",
        "merge",
        "split",
        "idle",
        "end",
    ]
    steps, run, draw = (
        list(sum((blocks[name] for name in path), stim.Circuit())),
        program.open(),
        random.Random(1),
    )
    noisy = [
        k for k, step in enumerate(steps) if stim.gate_data(step.name).is_noisy_gate and step.targets_copy()
    ]
    texts = [str(stim.Circuit(str(step)).without_noise()) for step in steps]
    first_outcomes, corrected = set(), 0
    for seed in range(1500):
        step = steps[k := draw.choice(noisy)]
        group = [target.value for target in draw.choice(step.target_groups())]
        if step.num_measurements:
            fault = step.name + "".join(
                f" {'!' * (each.value in group)}{each.value}" for each in step.targets_copy()
            )
        else:
            fault = "\n".join(f"{draw.choice('IXYZ')} {qubit}" for qubit in group)
        (record,) = (
            stim.Circuit("\n".join([*texts[:k], fault, *texts[k + 1 :]])).compile_sampler(seed=seed).sample(1)
        )
        updates = run_shot(run, split(blocks, path, record))
        first, second = (each.value for update in updates for each in update.outcomes if each.observable == 2)
        left, right, _, splits = updates[-1].observables
        assert second != first
        assert left ^ right == (second if end == "Z" else splits)
        first_outcomes.add(first)
        corrected += updates[-1].prediction.any()
    assert first_outcomes == ({False} if start == "Z" else {False, True})
    assert corrected > 100


def test_fifty_merges_with_branches_are_as_accurate_as_whole_shots() -> None:
    blocks, _, program = surgery(3, 0.002, 0.05)
    errors, whole, matching = compare(blocks, [program], merges=50, shots=400, seed=1)
    assert 1000 < errors <= 1.1 * whole
    assert errors <= 1.25 * matching


def test_an_outcome_comes_within_the_lookahead(open_run: Open) -> None:
    blocks, _, program = surgery(3, 0.001, 0.001, "Z", "Z", 1)
    run = open_run(program)

    def append(*names: str) -> None:
        for name in names:
            run.append(name, np.zeros(blocks[name].num_measurements, bool))

    append("start", "idle")
    with pytest.raises(seamgrid.Error, match="no block that this run has appended"):
        run.outcome(2)
    for _ in range(program.core):
        append("merge")
        assert run.outcome(2) is None
        append("split", *["idle"] * (program.lookahead - 2))
        assert asyncio.run(asyncio.wait_for(run.observable(2), 60)) is False


def test_a_bad_block_takes_nothing(open_run: Open) -> None:
    blocks, _, program = surgery(3, 0.01, 0.1)
    path = random_path(AFTER, 1, 20)
    (record,) = joined(blocks, path).compile_sampler(seed=1).sample(1)
    run, uses = open_run(program), split(blocks, path, record)
    with pytest.raises(seamgrid.Error, match='a shot starts with block "start", not "idle"'):
        run.append(*uses[1])
    run.append(*uses[0])
    for message, name, bits, options in [
        ('no block "rest"', "rest", [], {}),
        ('"flip" can\'t follow "start"; the program allows "idle"', "flip", [], {}),
        ("has 48 measurements, but 47 were given", "idle", [0] * 47, {}),
        ("must be 0 or 1", "idle", [2] * 48, {}),
        ("is late: it starts at block 0", *uses[1], {"at": (0, 0)}),
        ("sweep bits are late", *uses[1], {"sweep_bits": [1]}),
    ]:
        with pytest.raises(seamgrid.Error, match=message):
            run.append(name, bits, **options)
    assert summary(run_shot(run, uses[1:])) == summary(run_shot(program.open(), uses))


def test_a_shot_can_be_sealed_after_any_block(open_run: Open) -> None:
    blocks, after, program = odd_blocks()
    path, run = random_path(after, 1, 12), open_run(program)
    (record,) = sum((blocks[name] for name in path), stim.Circuit()).compile_sampler(seed=1).sample(1)
    uses = split(blocks, path, record)
    expected = summary(run_shot(run, uses))
    for count in range(len(uses)):
        for use in uses[:count]:
            run.append(*use)
        run.seal()
        while count > 1 and not (update := run.read(60)).sealed:
            assert not update.completes_shot
        assert summary(run_shot(run, uses)) == expected


def test_blocks_that_are_no_program_are_refused() -> None:
    blocks = lattice_surgery.blocks(3, 0.001, 0.01, idle_rounds=1)
    short = {name: blocks["idle"] for name in "abcd"}
    for message, changed, after in [
        ("names 'other', which is no block", {}, {"other": []}),
        ('no block "other" to follow "flip"', {}, {"flip": ["other"]}),
        ('no shot gets to block "a"', short, {}),
        ('no shot can end after block "start"', {}, {"end": ["start"]}),
        ('"flip" can repeat without any detector', {"flip": stim.Circuit("X 0")}, {"flip": ["flip", "idle"]}),
        ("in over 2048 ways", short, dict.fromkeys([*short, "flip"], [*short, "idle"])),
        ("non-deterministic detectors", {}, {"merge": ["split", "idle"]}),
        ("Has every block noise", {"idle": blocks["idle"].without_noise()}, {}),
    ]:
        with pytest.raises(ValueError, match=message):
            seamgrid.Program(blocks | changed, after=AFTER | after)


def summary(updates: list[seamgrid.Update]) -> tuple[list, list]:
    """Whatever the updates' sizes."""
    edges = [(update.shot, *edge) for update in updates for edge in update.edges.tolist()]
    return edges, sorted((update.shot, *each) for update in updates for each in update.outcomes)


def test_losing_a_node_or_the_run_at_a_join_changes_no_edge(cluster: Cluster) -> None:
    blocks, _, program = surgery(3, 0.01, 0.1, "X", "X", 1)
    paths = [random_path(AFTER, seed, 150) for seed in range(3)]
    shots = [split(blocks, path, joined(blocks, path).compile_sampler(seed=1).sample(1)[0]) for path in paths]
    local = program.open()
    for use in (use for shot in shots for use in shot):
        local.append(*use)
    local.close()

    run, updates, appended = seamgrid.Cluster(cluster.file).open_program("run", program), [], 0
    while (at := run.position).shot < len(shots):
        run.append(*shots[at.shot][at.block])
        appended += 1
        if appended in (100, 220, 340):  # One of them is decoding.
            cluster.up()
            cluster.kill([node["id"] for node in cluster.status()["nodes"]][appended // 120])
        for update in iter(run.poll, None) if appended % 90 < 50 else ():
            updates.append(update)
            run.confirm(b"%d" % len(updates))
        if appended % 37 == 30:
            run.flush(60)
        if appended % 37 == 0:
            acknowledged = run.acknowledged
            run = seamgrid.Cluster(cluster.file).open_program("run", program)  # It fences the last.
            assert run.position >= acknowledged
            del updates[int(run.state or 0) :]
    run.close()
    assert summary([*updates, *run]) == summary(list(local))
    with pytest.raises(seamgrid.Error, match="is a program's"):
        seamgrid.Cluster(cluster.file).open_consumer("run")


def test_the_tutorial(tmp_path: Path) -> None:
    page = "tutorials/feed-forward.md"
    script = "".join(
        [
            *test_tutorials.blocks(page, "sh"),
            "python - <<'END'\n",
            *test_tutorials.blocks(page, "python"),
            "END",
        ]
    )
    words = test_tutorials.run(script, tmp_path).splitlines()[-1].split()
    assert 25 < int(words[0]) < 75
    assert int(words[-3]) >= 94


def test_new_noise_is_as_good_as_compiling_again() -> None:
    blocks, _, fresh = surgery(3, 0.001, 0.25)
    *_, stale = surgery(3, 0.001, 0.001)
    renewed = stale.with_noise({"merge": blocks["merge"]})
    with_fresh, with_stale, with_renewed, *_ = compare(
        blocks, [fresh, stale, renewed], merges=5, shots=1000, seed=1
    )
    assert with_renewed == with_fresh < with_stale


class LoudMerges:
    """A shot whose only errors are in merges, which lie more than a window apart."""

    def __init__(self) -> None:
        self.blocks = lattice_surgery.blocks(3, 0.001, 0.25)
        *_, self.stale = surgery(3, 0.001, 0.001)
        self.renewed = self.stale.with_noise({"merge": self.blocks["merge"]})
        self.period = ["merge", "split", *["idle"] * (self.stale.lookahead // 3 + 1)]
        path = ["start", "idle", *self.period * 24, "end"]
        quiet = {
            name: block if name == "merge" else block.without_noise() for name, block in self.blocks.items()
        }
        self.uses = split(self.blocks, path, joined(quiet, path).compile_sampler(seed=1).sample(1)[0])
        self.old, self.new = (
            self.by_merge(run_shot(each.open(), self.uses)) for each in (self.stale, self.renewed)
        )
        assert self.old[::2] != self.new[::2]
        assert self.old[1::2] != self.new[1::2]

    def by_merge(self, updates: list[seamgrid.Update]) -> list[list]:
        edges = np.concatenate([update.edges for update in updates])
        merges = edges[:, 0] // sum(self.blocks[name].num_detectors for name in self.period)
        return [edges[merges == merge].tolist() for merge in range(24)]

    def append(self, run: seamgrid.ProgramRun, merges: int) -> None:
        for use in self.uses[run.position.block : 2 + merges * len(self.period)]:
            run.append(*use)


def test_new_noise_starts_with_the_next_use(open_run: Open) -> None:
    shot, updates = LoudMerges(), []
    run = open_run(shot.stale)
    for merge in range(24):
        run.set_noise(shot.renewed if merge % 2 else shot.stale)
        shot.append(run, merge + 1)
        updates += [run.read(60), *iter(run.poll, None)]
    updates += run_shot(run, shot.uses[-1:])
    assert shot.by_merge(updates) == [(shot.new if merge % 2 else shot.old)[merge] for merge in range(24)]

    for message, arguments in [
        ("differs from the program's in more than its noise", ("idle", shot.blocks["flip"])),
        ("has other edges", ("idle", stim.Circuit("E(0.1) X0 X17") + shot.blocks["idle"])),
        ("has other edges", ("idle", shot.blocks["idle"].without_noise())),
        ("another program", (surgery(3, 0.01, 0.1)[2],)),
    ]:
        with pytest.raises(seamgrid.Error, match=message):
            run.set_noise(*arguments)
    assert shot.by_merge(run_shot(run, shot.uses)) == shot.new
    run.set_noise("merge", surgery(3, 0.001, 0.001)[0]["merge"])
    assert shot.by_merge(run_shot(run, shot.uses)) == shot.old


def test_new_noise_is_saved_with_the_rounds(make_cluster: Callable[..., Cluster]) -> None:
    cluster, shot = make_cluster(6, "--replicas", 3), LoudMerges()
    # They differ only in a block that has no errors here.
    kinds = [
        shot.renewed.with_noise({"end": lattice_surgery.blocks(3, 0.001 + k * 1e-6, 0.25)["end"]})
        for k in range(9)
    ]
    with seamgrid.Cluster(cluster.file).open_program("run", shot.stale) as run:
        for merge in range(16):
            run.set_noise(kinds[merge // 2] if merge % 2 else shot.stale)
            shot.append(run, merge + 1)
        with pytest.raises(seamgrid.Error, match="already have 8 kinds of new noise"):
            run.set_noise(kinds[8])
        run.set_noise(kinds[0])
    del run
    cluster.down()
    cluster.up()
    cluster.kill(1)
    client = seamgrid.Cluster(cluster.file)
    assert client.open_program("run", kinds[7]).position.block == 2 + 16 * len(shot.period)
    run = client.open_program("run", shot.stale)
    edges = shot.by_merge(run_shot(run, shot.uses[run.position.block :]))
    assert edges == [(shot.new if merge % 2 and merge < 16 else shot.old)[merge] for merge in range(24)]

    run.confirm(b"")
    run.flush(60)
    later = seamgrid.Cluster(cluster.file).open_program("run", shot.renewed)
    with pytest.raises(seamgrid.Error, match="consumer"):
        run.set_noise("merge", surgery(3, 0.01, 0.1)[0]["merge"])
    assert shot.by_merge(run_shot(later, shot.uses)) == shot.new
    with pytest.raises(seamgrid.Error, match="is a program's"):
        client.open_consumer("run#noise-7")
    client.delete_stream("run")
    with pytest.raises(seamgrid.Error, match="there is no stream"):
        client.open_consumer("run#noise-7")


def test_a_run_resumes_with_the_same_noise_any_number_of_times(cluster_file: Path) -> None:
    client, name, shot = seamgrid.Cluster(cluster_file), uuid.uuid4().hex, LoudMerges()
    for merge in range(12):
        with client.open_program(name, shot.renewed) as run:
            shot.append(run, merge + 1)
    assert shot.by_merge(run_shot(run, shot.uses[run.position.block :])) == shot.new


def test_another_threads_signal_ends_set_noise_in_an_outage(make_cluster: Callable[..., Cluster]) -> None:
    cluster, shot = make_cluster(1, "--units", 1), LoudMerges()
    run = seamgrid.Cluster(cluster.file).open_program("run", shot.stale)
    earlier = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    keyboard = threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1])
    try:
        with paused(cluster.node(0)["pid"]):
            start = time.monotonic()
            keyboard.start()
            with pytest.raises(KeyboardInterrupt):
                run.set_noise(shot.renewed)
            assert time.monotonic() - start < 50  # It gives up by itself after 60 s.
    finally:
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        keyboard.join()
        signal.signal(signal.SIGUSR1, earlier)
    assert shot.by_merge(run_shot(run, shot.uses)) == shot.old


def test_a_shorter_core_answers_sooner() -> None:
    blocks, _, program = surgery(3, 0.01, 0.1)
    assert seamgrid.Program(blocks, after=AFTER, core=program.core // 2).lookahead < program.lookahead
