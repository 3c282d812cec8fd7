"""Where an earlier release's bytes have two meanings, only the caller's word settles which."""

import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest

import seamgrid
from client.test_python_streams import memory
from devices.test_device_reopening import TIMEOUT, append
from devices.test_sealed_programs import BLOCKS, ONE_PEEK, Stream
from harness import MakeReleasesCluster, release

CONFIRM = """
import sys, seamgrid
with seamgrid.Cluster(sys.argv[1]).open_consumer(sys.argv[2]) as consumer:
    consumer.confirm(consumer.read(120), b"tally")
"""


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("writer", ["c5f07634", "c5f07634, by the caller's word", "this release"])
def test_only_a_doubtful_cursor_fails_its_shot(cluster_file: Path, writer: str) -> None:
    client, name, circuit = seamgrid.Cluster(cluster_file), uuid.uuid4().hex, memory(200)
    shots = circuit.compile_detector_sampler(seed=1).sample(2)
    producer = client.open_producer(name, circuit, core=64)
    producer.append(shots[0, : producer.model.first_detector(100)])
    if writer == "this release":
        with client.open_consumer(name) as consumer:
            consumer.confirm(consumer.read(TIMEOUT), b"tally")
    else:
        subprocess.run(
            [release("c5f07634") / ".venv/bin/python", "-c", CONFIRM, cluster_file, name], check=True
        )
    producer.append_shots(shots)
    producer.close(TIMEOUT)

    if writer == "c5f07634":
        with pytest.warns(UserWarning, match="cursor_by_python"):
            consumer = client.open_consumer(name)
    else:
        consumer = client.open_consumer(name, cursor_by_python="word" in writer)
    assert (consumer.saved.position.round, consumer.saved.state) == (64, b"tally")
    ends = [each for each in consumer if each.end.round == 0]
    assert [each.failed for each in ends] == [writer == "c5f07634", False]
    expected = seamgrid.Decoder(producer.model).decode_batch(shots)
    assert all(np.array_equal(each.observables, expected[each.shot]) for each in ends if not each.failed)


def test_whole_shots_of_c689fd7a_need_the_callers_word_until_they_are_read(
    releases_cluster: MakeReleasesCluster,
) -> None:
    # The second shot follows one that had ended, so its batch tells nothing even if the first was cut.
    again = "run.flush()\nfor block in path: run.append(block, [0] * blocks[block].num_measurements)"
    stream = Stream.of_old_release(releases_cluster, ["start", "idle", "end"], again)
    client = seamgrid.Cluster(stream.file)
    run = client.open_program(stream.name, stream.program, is_same_program=True)
    append(run, BLOCKS, *ONE_PEEK, "end")
    run.flush(TIMEOUT)
    with pytest.raises(seamgrid.Error, match="is_same_program"):  # Though the last batches are its own.
        client.open_program(stream.name, stream.program)
    append(run, BLOCKS, "start", "idle", "end")  # The refusal fenced nobody.
    while not ((update := run.read(TIMEOUT)).completes_shot and update.shot == 3):
        assert not update.failed
    run.confirm(b"")
    run.flush(TIMEOUT)
    assert client.open_program(stream.name, stream.program).position == (4, 0)
