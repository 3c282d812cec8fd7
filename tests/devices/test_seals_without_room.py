"""A shot that can't be finished within its user's limit is sealed with all that was acknowledged."""

import functools
import subprocess
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from harness import Cluster, paused, release, wait_until

TIMEOUT = 120
CHECKS, ROUNDS = 800, 20
LOUD = np.random.default_rng(1).random(CHECKS * ROUNDS) < 0.3
NO_ROOM = "the shot can't be finished"


@functools.cache
def wide_program() -> seamgrid.Program:
    """A repetition code whose one window outgrows a small limit. Each idle block has an outcome."""
    data, checks = range(0, 2 * CHECKS + 1, 2), range(1, 2 * CHECKS, 2)
    cycle = stim.Circuit()
    cycle.append("X_ERROR", data, 0.001)
    cycle.append("CX", [qubit for check in checks for qubit in (check - 1, check, check + 1, check)])
    cycle.append("MR", checks, 0.001)

    def detectors(*backs: int) -> stim.Circuit:
        lines = (f"DETECTOR({i}, 0) {' '.join(f'rec[{i - b}]' for b in backs)}\n" for i in range(CHECKS))
        return stim.Circuit("".join(lines) + "SHIFT_COORDS(0, 1)")

    readout = stim.Circuit()
    readout.append("M", data, 0.001)
    blocks = {
        "start": cycle + detectors(CHECKS),
        "idle": ((cycle + detectors(CHECKS, 2 * CHECKS)) * ROUNDS)
        + stim.Circuit("OBSERVABLE_INCLUDE(1) rec[-1]"),
        "end": readout
        + detectors(CHECKS + 1, CHECKS, 2 * CHECKS + 1)
        + stim.Circuit("OBSERVABLE_INCLUDE(0) rec[-1]"),
    }
    return seamgrid.Program(
        blocks, after={"start": ["idle"], "idle": ["idle", "end"]}, core=30_000, buffer=10
    )


def limit(cluster: Cluster, mib: int) -> None:
    cluster.run("user", "limit", "default", "--unread_mib", mib)


def open_under_a_small_limit(cluster: Cluster) -> seamgrid.ProgramRun:
    limit(cluster, 200)  # Its windows need that to open.
    run = seamgrid.Cluster(cluster.file).open_program("run", wide_program(), when_full="raise")
    limit(cluster, 1)
    run.append("start", LOUD[:CHECKS])
    return run


def fill(run: seamgrid.ProgramRun) -> int:
    """Returns the idle blocks that were acknowledged. One more was taken."""
    with pytest.raises(seamgrid.Error, match=NO_ROOM):  # noqa: PT012 - Either call may be the first to hear.
        while True:
            with suppress(seamgrid.BacklogFull):
                run.append("idle", LOUD)
            run.flush(TIMEOUT)
    assert run.position.block == run.acknowledged.block + 1
    return run.acknowledged.block - 1


def first_shot(run: seamgrid.ProgramRun) -> tuple[int, list[int], list[tuple[int, int, bool]]]:
    run.close(TIMEOUT)
    updates = [update for update in run if update.shot == 0]
    assert updates[-1].sealed
    edges = np.concatenate([update.edges for update in updates]).ravel().tolist()
    return sum(each.rounds for each in updates), edges, [out for each in updates for out in each.outcomes]


def check_is_as_in_process(run: seamgrid.ProgramRun, acknowledged: int) -> None:
    rounds, edges, outcomes = first_shot(run)
    assert rounds == 1 + acknowledged * ROUNDS
    twin = wide_program().open()
    twin.append("start", LOUD[:CHECKS])
    for _ in range(acknowledged):
        twin.append("idle", LOUD)
    assert (rounds, edges, outcomes) == first_shot(twin)
    assert len(outcomes) == acknowledged


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_programs_seal_keeps_its_acknowledged_blocks(
    make_cluster: Callable[..., Cluster], nodes: int
) -> None:
    cluster = make_cluster(nodes, "--units", 1)
    run = open_under_a_small_limit(cluster)
    acknowledged = fill(run)
    run.seal(TIMEOUT)
    assert run.position == run.acknowledged == (1, 0)
    check_is_as_in_process(run, acknowledged)
    with pytest.raises(seamgrid.Error, match="was sealed"):  # The latest block was dropped.
        run.outcome(1)


@functools.cache
def long_ending(readout: float = 0.01) -> dict[str, stim.Circuit]:
    """The last block takes several batches. Its padding makes their notes outgrow a small limit."""

    def check(earlier: str, chance: float) -> stim.Circuit:
        detector = f"DETECTOR(0, 0) rec[-1] {earlier} \n SHIFT_COORDS(0, 1)"
        return stim.Circuit(f"X_ERROR(0.01) 0 1 \n MPP({chance}) Z0*Z1 \n {detector}")

    last = "M(0.01) 0 1 \n DETECTOR(0, 0) rec[-1] rec[-2] rec[-3] \n OBSERVABLE_INCLUDE(0) rec[-1] \n MPAD"
    return {
        "start": check("", readout) + check("rec[-2]", readout) * 9,
        "end": check("rec[-2]", 0.01) * 30_000 + stim.Circuit(last + " 0" * 5_000_000),
    }


@pytest.mark.parametrize("then", ["seals", "is reopened", "kills a check", "is reopened with a dead check"])
def test_a_seal_finishes_the_shot_whose_last_block_was_acknowledged(
    make_cluster: Callable[..., Cluster], then: str
) -> None:
    cluster, blocks = make_cluster(1, "--units", 1), long_ending()
    program = seamgrid.Program(blocks, after={"start": ["end"]}, core=32_000, buffer=10)
    dead = program.with_noise({"start": long_ending(0.5)["start"]}) if "check" in then else program
    limit(cluster, 500)
    client = seamgrid.Cluster(cluster.file)
    run, twin = client.open_program("run", dead, when_full="raise"), program.open()
    run.set_noise(program)  # The side stream stays, for which there would be no room later.
    limit(cluster, 1)
    for name, block in blocks.items():
        bits = np.zeros(block.num_measurements, bool)
        bits[:30_000] = np.random.default_rng(1).random(len(bits[:30_000])) < 0.01
        run.append(name, bits)
        twin.append(name, bits)
    with pytest.raises(seamgrid.Error, match=NO_ROOM):
        run.flush(TIMEOUT)
    assert (run.position, run.acknowledged) == ((1, 0), (0, 2))
    if "reopened" in then:
        run = client.open_program("run", dead, when_full="raise")
        with pytest.raises(seamgrid.Error, match=NO_ROOM) if dead is program else nullcontext():
            run.flush(TIMEOUT)
    elif then == "kills a check":
        run.set_noise(dead)
    if dead is not program:
        with pytest.raises(seamgrid.Error, match="within a shot"):
            run.seal(TIMEOUT)
        run.set_noise(program)
        with pytest.raises(seamgrid.Error, match=NO_ROOM):
            run.flush(TIMEOUT)
    run.seal(TIMEOUT)

    def read_all(each: seamgrid.ProgramRun) -> object:
        each.close(TIMEOUT)
        updates = list(each)
        assert updates[-1].completes_shot
        assert not updates[-1].sealed
        return np.concatenate([update.edges for update in updates]).tolist(), updates[-1].outcomes

    assert read_all(run) == read_all(twin)


def test_nodes_of_c5f07634_refuse_that_seal_until_they_are_upgraded(tmp_path: Path) -> None:
    cluster, old = Cluster(tmp_path), release("c5f07634") / "build" / "seamgrid"
    try:
        subprocess.run([old, "up", "--dir", tmp_path, "--nodes", "3", "--units", "1"], check=True)
        run = open_under_a_small_limit(cluster)
        acknowledged = fill(run)
        for _ in range(2):
            with pytest.raises(seamgrid.Error, match="upgrade those nodes, and seal again"):
                run.seal(TIMEOUT)
        cluster.down()
        cluster.up("--units", 1)
        run.seal(TIMEOUT)
        check_is_as_in_process(run, acknowledged)
    finally:
        cluster.destroy()


def test_a_close_that_timed_out_and_then_fails_leaves_the_run_open(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(1, "--units", 1)
    run = open_under_a_small_limit(cluster)
    with paused(cluster.node(0)["pid"]):
        for _ in range(1200):
            run.append("idle", LOUD)
        with pytest.raises(TimeoutError):
            run.close(0)
    with pytest.raises(seamgrid.Error, match=NO_ROOM):
        run.close(TIMEOUT)
    run.seal(TIMEOUT)
    limit(cluster, 200)

    def starts_a_shot() -> bool:
        with suppress(seamgrid.BacklogFull):
            run.append("start", LOUD[:CHECKS])
        return run.position == (1, 1)

    wait_until(starts_a_shot)
