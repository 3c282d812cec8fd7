"""A running device answers as one that opened its stream again, and only for its own saved rounds."""

import contextlib
import functools
import itertools
import random
import sys
import uuid
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from client.test_python_clients import confirm_as_cpp_does
from device_circuits import raw_observables, surface_code
from devices.test_program import Blocks, random_path, split
from harness import Cluster, wait_until
from upgrades.test_stored_devices import count

TIMEOUT = 120
AFTER = {
    "start": ["idle"],
    "idle": ["idle", "left", "end"],
    "left": ["right", "other"],
    "right": ["back"],
    "other": ["back"],
    "back": ["idle"],
}


def check(code: int, back: int) -> str:
    """Of one of two repetition codes, whose last check lies so many measurements back."""
    q = 3 * code
    return f"""
        X_ERROR(0.05) {q} {q + 1} {q + 2}
        MPP({0.02 * (1 - code)}) Z{q}*Z{q + 1} Z{q + 1}*Z{q + 2}
        DETECTOR({q}, 0) rec[-2] rec[{-2 - back}]
        DETECTOR({q + 1}, 0) rec[-1] rec[{-1 - back}]
        SHIFT_COORDS(0, 1)
    """


@functools.cache
def two_codes() -> tuple[Blocks, seamgrid.Program]:
    """The outcome of "left" is often final only after that of "right", which follows it."""
    idle = check(0, 4) + check(1, 4)
    texts = {
        "start": "MPP Z0*Z1 Z1*Z2 Z3*Z4 Z4*Z5" + idle,
        "idle": idle * 2,
        "left": "X 3 4 5 \n X_ERROR(0.1) 3 4 5 \n M 3 \n OBSERVABLE_INCLUDE(0) rec[-1]",
        "right": "X 0 1 2 \n X_ERROR(0.1) 0 1 2 \n M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]",
        "other": "X_ERROR(0.1) 0 1 2 \n M 0 \n OBSERVABLE_INCLUDE(70) rec[-1]",
        "back": check(0, 6) + check(0, 2) + check(0, 2) + check(1, 10),
        "end": idle,
    }
    blocks = {name: stim.Circuit(text) for name, text in texts.items()}
    return blocks, seamgrid.Program(blocks, after=AFTER, core=3)


def append(run: seamgrid.ProgramRun, blocks: Blocks, *names: str) -> None:
    for name in names:
        run.append(name, np.zeros(blocks[name].num_measurements, bool))


def answer(run: seamgrid.ProgramRun, observable: int) -> bool | str | None:
    try:
        return run.outcome(observable)
    except seamgrid.Error as error:
        return next(word for word in ("no block", "sealed") if word in str(error))


class Twins:
    """An undisturbed device in process, and one on a cluster that is opened again after every call."""

    def __init__(self, local, reopen: Callable, seed: int) -> None:
        self.local, self.reopen, self.draw = local, reopen, random.Random(seed)
        self.remote = reopen()
        self.updates: list[seamgrid.Update] = []

    def compare(self, catch_up: Callable) -> bool:
        """Returns whether the two have now read the same."""
        self.remote.flush(TIMEOUT)
        acknowledged, self.remote = self.remote.acknowledged, self.reopen()
        assert self.remote.position == acknowledged
        catch_up(self.remote)
        assert self.remote.position == self.local.position
        for update in iter(self.local.poll, None):
            self.updates.append(update)
            self.tally(self.local, update)
        for _ in range(self.draw.choice([0, 0, 1, 10**6])):
            if self.remote.state.split()[:2] == self.local.state.split()[:2]:
                assert self.remote.state == self.local.state
                return True
            self.tally(self.remote, self.remote.read(TIMEOUT))
        return False

    @staticmethod
    def tally(device, update: seamgrid.Update) -> None:
        parts = [*map(tuple, update.edges.tolist()), *update.outcomes]
        parts += [(update.sealed, *update.observables)] * (update.sealed or update.completes_shot)
        total = int((device.state or b"0").split()[-1]) + sum(hash((update.shot, *part)) for part in parts)
        end = (update.shot + 1, 0) if update.sealed else (update.shot, update.round + update.rounds)
        device.confirm(b"%d %d %d" % (*end, total))


@pytest.mark.parametrize("seed", range(3))
def test_a_program_that_is_reopened_after_every_call_answers_as_before(cluster_file: Path, seed: int) -> None:
    (blocks, program), client, name = two_codes(), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    twins = Twins(program.open(), lambda: client.open_program(name, program), seed)
    latest, seen = {}, set()
    for shot in range(8):
        path = random_path(AFTER, 8 * seed + shot, twins.draw.randrange(40))
        circuit = sum((blocks[block] for block in path), stim.Circuit())
        uses = split(blocks, path, circuit.compile_sampler(seed=shot).sample(1)[0])
        for index, use in enumerate(
            [*uses[: twins.draw.randrange(1, len(uses))], None] if shot % 2 else uses
        ):
            for run in twins.local, twins.remote:
                run.append(*use) if use else run.seal()
            if use and blocks[use[0]].num_observables:
                latest[blocks[use[0]].num_observables - 1] = (shot, index)

            def catch_up(run: seamgrid.ProgramRun, uses: list = uses) -> None:
                for lost in uses[run.position.block : twins.local.position.block]:
                    run.append(*lost)

            is_level = twins.compare(catch_up)
            given = {(u.shot, *each[:2]): each.value for u in twins.updates for each in u.outcomes}
            sealed = {update.shot: "sealed" for update in twins.updates if update.sealed}
            for k in 0, 70:
                expected = given.get((*latest[k], k), sealed.get(latest[k][0])) if k in latest else "no block"
                assert answer(twins.local, k) == expected
                assert not is_level or answer(twins.remote, k) == expected
                seen.add(expected)
    assert {None, False, True, "no block"} <= seen


@pytest.mark.parametrize("rounds_per_shot", [None, seamgrid.ENDLESS])
def test_a_device_that_is_reopened_after_every_call_answers_as_before(
    cluster_file: Path, rounds_per_shot: int | None
) -> None:
    circuit, client, name = surface_code(3, 80), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    model = seamgrid.Model.from_stim_circuit(circuit).with_window(core=5)
    options = {"dem": model, "rounds_per_shot": rounds_per_shot}
    twins = Twins(
        seamgrid.Device(circuit, **options), lambda: client.open_device(name, circuit, **options), 1
    )
    for shot, bits in enumerate(circuit.compile_sampler(seed=1).sample(8)):

        def catch_up(device: seamgrid.Device, bits: np.ndarray = bits) -> None:
            device.append_measurements(bits[device.position.measurement : twins.local.position.measurement])

        for end in sorted(twins.draw.sample(range(8, len(bits) - 30), 6)):
            for device in twins.local, twins.remote:
                device.append_measurements(bits[device.position.measurement : end])
            twins.compare(catch_up)
            corrected = sum(update.rounds for update in twins.updates if update.shot == shot)
            assert end // 8 - corrected <= model.core + model.buffer + 3
        for device in twins.local, twins.remote:
            device.seal() if shot % 2 else device.end_shot(bits[device.position.measurement :])
        twins.compare(catch_up)
    while not twins.compare(catch_up):
        pass
    assert [update.sealed for update in twins.updates if update.sealed or update.completes_shot] == [0, 1] * 4


@pytest.mark.parametrize("ending", [[], ["end"]])
def test_outcomes_outlast_their_run_whether_or_not_they_were_read(cluster_file: Path, ending: list) -> None:
    (blocks, program), client, name = two_codes(), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    with client.open_program(name, program) as run:
        append(run, blocks, "start", "idle", "left")
        run.append("other", [1])
        append(run, blocks, "back", *["idle"] * 20, "left", "right", "back", *["idle"] * 20, *ending)
    with client.open_program(name, program) as run:
        wait_until(lambda: run.outcome(0) is False)  # It reads past the other.
    run = client.open_program(name, program)
    assert (run.outcome(70), run.outcome(0)) == (True, False)


def test_an_earlier_blocks_outcome_hides_no_later_one() -> None:
    (blocks, program), orders = two_codes(), set()
    for idles in range(1, 4):
        run = program.open()
        append(run, blocks, "start", *["idle"] * idles, "left")
        run.append("right", [1])
        append(run, blocks, "back", *["idle"] * 20)
        orders.add(tuple(each.value for update in iter(run.poll, None) for each in update.outcomes))
        assert run.outcome(0) is True
    assert (True, False) in orders


def is_interrupted(call: Callable[[], object], at_step: int) -> bool:
    """Raises `KeyboardInterrupt` in the call, before so many of Python's lines and returns."""
    steps = itertools.count()

    def trace(*_: object) -> Callable:
        if next(steps) == at_step:
            raise KeyboardInterrupt
        return trace

    earlier = sys.gettrace()
    try:
        sys.settrace(trace)
        call()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(earlier)
    return False


def test_ctrl_c_anywhere_in_an_append_gives_no_earlier_blocks_outcome() -> None:
    blocks, program = two_codes()
    run = program.open()
    append(run, blocks, "start", "idle")
    for step in itertools.count():
        append(run, blocks, "left")
        before, take = run.position, functools.partial(run.append, "other", [step % 2])
        if not is_interrupted(take, step):
            break
        if run.position == before:
            take()
        assert run.outcome(70) is None
        append(run, blocks, "back", *["idle"] * 20)
        assert run.outcome(70) == step % 2
    assert step > 5


@pytest.mark.parametrize("successor", ["appends", "appends before the old one does", "seals", "closes"])
def test_a_replaced_device_interprets_nothing_of_its_successors(cluster_file: Path, successor: str) -> None:
    circuit, client, name = surface_code(3, 10), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    record = circuit.compile_sampler(seed=1).sample(20)
    old = client.open_device(name, circuit)
    old.append_measurements(record[0, :40] if successor == "seals" else ())
    old.flush(TIMEOUT)
    new = client.open_producer(name, circuit)  # It leaves the old one's consumer alone.
    if "appends" in successor:
        new.append_measurements(record[10:])
    new.close(TIMEOUT) if successor == "closes" else new.seal(TIMEOUT)
    if successor in ("appends before the old one does", "closes"):
        with client.open_device(uuid.uuid4().hex, circuit) as other:  # The corrections come meanwhile.
            other.append_measurements(record)
            other.read(TIMEOUT)
        old.append_measurements(record[:10])
    with pytest.raises(seamgrid.Error, match="a newer producer has opened it"):
        old.read(TIMEOUT)


def test_a_shot_whose_last_block_was_saved_in_part_is_finished(make_cluster: Callable[..., Cluster]) -> None:
    nodes = make_cluster(1, "--units", 1)
    nodes.run("user", "limit", "default", "--unread_mib", 1)
    blocks = {
        "start": stim.Circuit("MPP Z0*Z1 Z1*Z2" + check(0, 2)),
        "end": stim.Circuit(check(0, 2)) * 9000 + stim.Circuit("M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]"),
    }
    program, client = seamgrid.Program(blocks, after={"start": ["end"]}), seamgrid.Cluster(nodes.file)
    old = client.open_program("run", program, when_full="raise")

    def is_stuck_within_a_block() -> bool:
        with contextlib.suppress(seamgrid.BacklogFull):
            while True:
                append(old, blocks, list(blocks)[old.position.block])
                with contextlib.suppress(TimeoutError):
                    old.flush(0.5)
        if old.acknowledged.block == 0:
            count(old, [old.read(TIMEOUT)])
            return False
        return True

    wait_until(is_stuck_within_a_block)
    run = client.open_program("run", program)
    shots, block = run.position
    assert block == 0
    while not ((update := run.read(TIMEOUT)).completes_shot and update.shot == shots - 1):
        assert not update.sealed
    assert run.outcome(0) is False


def test_end_shot_takes_more_than_a_batch_holds(cluster_file: Path) -> None:
    circuit = surface_code(3, 70_000, 1e-5)
    record = circuit.compile_sampler(seed=1).sample(1)
    device = seamgrid.Cluster(cluster_file).open_device(
        uuid.uuid4().hex, surface_code(3, 30, 1e-5), rounds_per_shot=seamgrid.ENDLESS
    )
    device.end_shot(record[0])
    device.close(TIMEOUT)
    answers = [update.observables for update in device if update.completes_shot]
    assert np.array_equal(answers, raw_observables(circuit, circuit.reference_sample()[None]))


def test_a_device_can_seal_a_shot_that_has_no_room_and_go_on(make_cluster: Callable[..., Cluster]) -> None:
    nodes = make_cluster(1, "--units", 1)
    nodes.run("user", "limit", "default", "--unread_mib", 1)
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=801,
        rounds=30_000,
        before_round_data_depolarization=1e-4,
        before_measure_flip_probability=1e-4,
    )
    client = seamgrid.Cluster(nodes.file)
    device = client.open_device("loud", circuit, core=0, rule="plain")
    loud = np.random.default_rng(1).random(800 * 500) < 0.5

    def fill() -> None:
        for _ in range(58):
            device.append_measurements(loud)
            device.flush(TIMEOUT)

    for call in fill, device.close:
        with pytest.raises(seamgrid.Error, match="seal the shot"):
            call()
    device.seal()
    assert device.position == device.acknowledged == (1, 0)
    nodes.run("user", "limit", "default", "--unread_mib", 100)
    device.append_measurements(np.zeros(800 * 7, bool), at=(1, 0))
    device.flush(TIMEOUT)
    assert client.open_device("loud", circuit, core=0).position == (1, 800 * 7)


def layered_program(layers: int, observables: int) -> tuple[Blocks, seamgrid.Program]:
    """So many blocks without a round lie between any two rounds, and each includes so many observables."""
    layer = "".join(f"OBSERVABLE_INCLUDE({k}) rec[-1] \n" for k in range(observables))
    cycle = {f"layer{k}": layer for k in range(layers)} | {"round": check(0, 2)}
    texts = {"start": "MPP Z0*Z1 Z1*Z2" + check(0, 2), **cycle, "end": check(0, 2)}
    blocks = {name: stim.Circuit(text) for name, text in texts.items()}
    after = {a: [b] for a, b in itertools.pairwise(blocks)} | {"round": ["layer0", "end"]}
    return blocks, seamgrid.Program(blocks, after=after)


@pytest.mark.parametrize(("layers", "observables"), [(61, 8), (5, 120)])
def test_many_blocks_between_rounds_fit_the_cursor(cluster_file: Path, layers: int, observables: int) -> None:
    blocks, program = layered_program(layers, observables)
    run = seamgrid.Cluster(cluster_file).open_program(uuid.uuid4().hex, program)
    append(run, blocks, "start", *list(blocks)[1:-1] * 400)
    run.flush(TIMEOUT)
    while (update := run.read(TIMEOUT)).round + update.rounds < 300:
        run.confirm(bytes(2048))
    run.confirm(bytes(2048))
    run.flush(TIMEOUT)


def test_a_program_whose_cursor_cant_fit_gets_no_stream(cluster_file: Path) -> None:
    client, name = seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    with pytest.raises(seamgrid.Error, match="Join blocks that have no detectors"):
        client.open_program(name, layered_program(10, 120)[1])
    with pytest.raises(seamgrid.Error, match="there is no stream"):
        client.open_consumer(name)


def test_a_soft_stream_refuses_gaps_and_keeps_its_device(cluster_file: Path) -> None:
    circuit, client, name = surface_code(3, 3), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    with client.open_device(name, circuit, soft_readout=True) as device:
        with pytest.raises(seamgrid.Error, match="gives no gaps"):
            client.open_consumer(name, gaps=True)
        device.append_measurements(np.zeros(33, bool), flip_probabilities=np.full(33, 0.01))
        assert device.read(TIMEOUT).completes_shot


@pytest.mark.parametrize(("old", "new"), [("M 0", "M 2"), ("INCLUDE(70)", "INCLUDE(69)")])
def test_an_edited_program_reads_nothing_that_the_last_one_left(
    cluster_file: Path, old: str, new: str
) -> None:
    (blocks, program), client, name = two_codes(), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    other = stim.Circuit(str(blocks["other"]).replace(old, new))
    edited = seamgrid.Program(blocks | {"other": other}, after=AFTER, core=3)
    with client.open_program(name, program) as run:
        append(run, blocks, "start", "idle", "left", "other", "back", "idle", "end")
    with pytest.raises(seamgrid.Error, match="a program with other blocks or observables"):
        client.open_program(name, edited)
    with client.open_program(name, program) as run:
        wait_until(lambda: run.read(TIMEOUT).completes_shot)
    assert answer(client.open_program(name, edited), 0) == "no block"


def test_a_device_resumes_from_a_cursor_without_a_state(cluster_file: Path) -> None:
    """As `recover` leaves one."""
    circuit, client, name = surface_code(3, 3), seamgrid.Cluster(cluster_file), uuid.uuid4().hex
    with client.open_device(name, circuit) as device:
        device.append_measurements(np.zeros((2, 33), bool))
    with client.open_consumer(name) as consumer:
        confirm_as_cpp_does(consumer, consumer.read(TIMEOUT), b"")
    device = client.open_device(name, circuit)
    update = device.read(TIMEOUT)
    assert (device.state, update.shot, update.final[0]) == (b"", 1, True)
