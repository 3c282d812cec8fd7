"""No earlier block's outcome passes for that of one which a seal cut off, whoever sealed or read it."""

import asyncio
import json
import subprocess
import uuid
from pathlib import Path

import pytest
import stim

import seamgrid
from devices.test_device_reopening import TIMEOUT, append, check
from harness import MakeReleasesCluster

TEXTS = {
    "start": "MPP Z0*Z1 Z1*Z2" + check(0, 2) * 2 + "OBSERVABLE_INCLUDE(1) rec[-1]",
    "idle": check(0, 2) * 3,
    "peek": "M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]",
    "back": check(0, 3) + check(0, 2) * 2,
    "end": check(0, 2),
}
AFTER = {"start": ["idle"], "idle": ["idle", "peek", "end"], "peek": ["back"], "back": ["idle"]}
BLOCKS = {name: stim.Circuit(text) for name, text in TEXTS.items()}
ONE_PEEK = ["start", "idle", "peek", "back", *["idle"] * 30]
OLD_RUN = """
import json, sys, seamgrid, stim
file, name, texts, after, path, ending = json.loads(sys.argv[1])
blocks = {name: stim.Circuit(text) for name, text in texts.items()}
with seamgrid.Cluster(file).open_program(name, seamgrid.Program(blocks, after=after, core=3)) as run:
    for block in path:
        run.append(block, [0] * blocks[block].num_measurements)
    exec(ending)
"""


class Stream:
    def __init__(self, file: Path, texts: dict[str, str] = TEXTS) -> None:
        self.file, self.name, self.texts = file, uuid.uuid4().hex, texts
        self.needs_word = False
        self.program = seamgrid.Program(
            {k: stim.Circuit(text) for k, text in texts.items()}, after=AFTER, core=3
        )

    def open(self) -> seamgrid.ProgramRun:
        client = seamgrid.Cluster(self.file)
        return client.open_program(self.name, self.program, is_same_program=self.needs_word)

    @classmethod
    def of_old_release(
        cls,
        releases_cluster: MakeReleasesCluster,
        path: list[str],
        ending: str,
        texts: dict[str, str] = TEXTS,
    ) -> "Stream":
        nodes = releases_cluster("c689fd7a")
        self = cls(nodes.file, texts)
        self.needs_word = path[-1] == "end" or "seal" in ending  # A shot under way tells its program.
        given = json.dumps([str(self.file), self.name, self.texts, AFTER, path, ending])
        subprocess.run([nodes.python, "-c", OLD_RUN, given], check=True)
        nodes.upgrade()
        return self

    def answers(self, observable: int) -> set[bool | str]:
        """Of one run that reads up to the answer, and of the next, which has only the cursor."""
        found: set[bool | str] = set()
        for _ in range(2):
            with self.open() as run:
                try:
                    while (value := run.outcome(observable)) is None:
                        run.read(TIMEOUT)
                    found.add(value)
                except seamgrid.Error as error:
                    found.add(
                        next(word for word in ("no record", "no block", "sealed") if word in str(error))
                    )
                run.confirm(b"")
        return found


def test_an_old_seal_hides_no_block(releases_cluster: MakeReleasesCluster) -> None:
    stream = Stream.of_old_release(releases_cluster, [*ONE_PEEK, "peek"], "run.seal()")
    assert (stream.answers(0), stream.answers(1)) == ({"no record"}, {False})
    with stream.open() as run:
        append(run, BLOCKS, *ONE_PEEK)
    assert stream.answers(0) == {False}


def test_an_old_whole_shot_keeps_its_outcomes(releases_cluster: MakeReleasesCluster) -> None:
    stream = Stream.of_old_release(releases_cluster, [*ONE_PEEK, "end"], "")
    assert stream.answers(0) == {False}


@pytest.mark.parametrize(("last", "rounds"), [([], 40), (["end"], 99)])
def test_a_block_that_the_old_release_read_past_isnt_denied(
    releases_cluster: MakeReleasesCluster, last: list[str], rounds: int
) -> None:
    reading = f"while (update := run.read()).round + update.rounds < {rounds}: pass\nrun.confirm(b'')"
    stream = Stream.of_old_release(releases_cluster, ONE_PEEK + last, reading)
    assert stream.answers(0) == {"no record"}


@pytest.mark.parametrize(("last", "expected"), [(["peek", "back"], "sealed"), ([], False)])
def test_a_producers_seal_hides_no_saved_block(
    cluster_file: Path, last: list[str], expected: bool | str
) -> None:
    stream = Stream(cluster_file)
    with stream.open() as run:
        append(run, BLOCKS, *ONE_PEEK, *last)
    assert run.acknowledged == run.position
    client = seamgrid.Cluster(cluster_file)
    client.open_producer(stream.name, seamgrid.Model(stream.program._compiled.model())).seal(TIMEOUT)
    assert (stream.answers(0), stream.answers(1)) == ({expected}, {False})


def test_an_old_outcome_that_lacked_a_flip_isnt_given_again(releases_cluster: MakeReleasesCluster) -> None:
    peek = "MPAD(1) 0 \n OBSERVABLE_INCLUDE(0) rec[-1]" + check(0, 3) + check(0, 2) * 99 + "MPAD 0"
    reading = "while all(each.observable != 0 for each in run.read().outcomes): pass\nrun.confirm(b'')"
    stream = Stream.of_old_release(releases_cluster, ONE_PEEK[:3], reading, TEXTS | {"peek": peek})
    assert stream.answers(0) == {"sealed"}


def test_a_seal_ends_the_wait_for_an_outcome_of_a_shot_without_rounds() -> None:
    cycle = stim.Circuit("X_ERROR(0.02) 0 1 \n MZZ(0.02) 0 1 \n DETECTOR rec[-1] rec[-2]")
    blocks = {"start": stim.Circuit("M 2 \n OBSERVABLE_INCLUDE(0) rec[-1] \n MPAD 0"), "end": cycle * 4}
    run = seamgrid.Program(blocks, after={"start": ["end"]}).open()
    run.append("start", [0, 0])

    async def wait() -> None:
        waiting = asyncio.create_task(run.observable(0))
        await asyncio.sleep(0)
        run.seal()
        await asyncio.wait_for(waiting, 60)

    with pytest.raises(seamgrid.Error, match="was sealed"):
        asyncio.run(wait())
