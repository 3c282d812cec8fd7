"""The Python client in whole programs: at their exit, under Ctrl-C in an outage, and across a fork."""

import json
import os
import re
import signal
import subprocess
import sys
import textwrap
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
import stim

import seamgrid as sg
from harness import ROOT, Cluster, wait_until

TIMEOUT = 120
DEM = "error(0.1) D0 L0"
PRELUDE = f"""
import multiprocessing, os, signal, sys, threading, time
import numpy as np, seamgrid as sg, stim
signal.signal(signal.SIGINT, signal.default_int_handler)
file, name = sys.argv[1:]
dem, shots = stim.DetectorErrorModel({DEM!r}), np.ones((200_000, 1), bool)
cluster = sg.Cluster(file)
def pause():
    print(flush=True)
    input()
"""

Start = Callable[..., subprocess.Popen[str]]


@pytest.fixture
def start() -> Iterator[Start]:
    """Starts a script, which has the names of `PRELUDE`."""
    with ExitStack() as stack:

        def start_script(script: str, cluster_file: Path, name: str) -> subprocess.Popen[str]:
            command = [sys.executable, "-c", PRELUDE + textwrap.dedent(script), cluster_file, name]
            pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
            process = stack.enter_context(subprocess.Popen(command, text=True, **pipes))
            stack.callback(process.kill)
            return process

        yield start_script


def finish(process: subprocess.Popen[str]) -> tuple[int, str]:
    errors = process.communicate(timeout=TIMEOUT)[1]
    return process.returncode, errors


def resume(process: subprocess.Popen[str]) -> None:
    process.stdin.write("\n")
    process.stdin.flush()


def saved_shots(cluster_file: Path, name: str) -> int:
    return sg.Cluster(cluster_file).open_producer(name, stim.DetectorErrorModel(DEM)).position.shot


ENDINGS = {
    "dropped": "cluster.open_producer(name, dem).append_shots(shots)",
    "global": "producer = cluster.open_producer(name, dem); producer.append(shots)",
    "with": """
        with cluster, cluster.open_producer(name, dem) as producer:
            producer.append_shots(shots)
        os._exit(0)
    """,
    "held by a daemon thread": """
        producer = cluster.open_producer(name, dem)
        threading.Thread(target=lambda kept: time.sleep(999), args=[producer], daemon=True).start()
        producer.append_shots(shots)
    """,
    "forked worker": """
        def work():
            global producer
            producer = cluster.open_producer(name, dem)
            producer.append_shots(shots)
        multiprocessing.get_context("fork").Process(target=work).start()
    """,
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_script_that_just_ends_has_saved_its_shots(start: Start, cluster_file: Path, ending: str) -> None:
    assert finish(start(ENDINGS[ending], cluster_file, ending)) == (0, "")
    assert saved_shots(cluster_file, ending) == 200_000


def test_events_that_are_held_back_are_reported_at_exit(start: Start, cluster_file: Path) -> None:
    script = 'cluster.open_producer(name, stim.DetectorErrorModel("error(0.1) D0 D1")).append([1, 1, 1])'
    assert "the last 1 detection events aren't saved" in finish(start(script, cluster_file, "held"))[1]


def test_in_an_outage_every_wait_can_be_ended_and_every_loss_is_told(start: Start, cluster: Cluster) -> None:
    opening = """
        producer, consumer = cluster.open_producer(name, dem), cluster.open_consumer(name)
        decoder = sg.Decoder(producer.model, cluster_file=file)
        producer.append([1])
        correction = consumer.read()
        pause()
    """
    waits = [
        "consumer.read()",
        "consumer.read_shots()",
        "decoder.decode([1])",
        "sg.Decoder(producer.model, cluster_file=file)",
        "cluster.open_producer('new', dem)",
        "cluster.open_consumer(name)",
        "cluster.delete_stream('none')",
        "producer.seal(); producer.close()",
    ]
    losses = {
        "producer.append_shots(shots[:7]); producer.flush()": "7 rounds, from round 1 on, aren't saved",
        "producer.append_shots(shots[:7]); producer.close()": "7 rounds",
        "while True: producer.append_shots(shots)": "rounds, from round 1 on, aren't saved",
        "consumer.confirm(correction); consumer.flush()": "the cursor at round 1 isn't saved",
        "producer.append_shots(shots[:7]); del producer\nwhile True: time.sleep(0.1)": "7 rounds",
    }
    timed = "threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()"

    def script(*parts: str) -> str:
        return "\n".join(map(textwrap.dedent, parts))

    interrupted = {
        call: start(script(opening, timed, call), cluster.file, f"s{number}")
        for number, call in enumerate([*waits, *losses])
    }
    done = start(opening, cluster.file, "done")
    exiting = start(script(opening, "producer.append_shots(shots[:7])"), cluster.file, "exiting")
    leaving = start(
        script(opening, "with producer: producer.append_shots(shots[:7])"), cluster.file, "leaving"
    )
    everyone = [*interrupted.values(), done, exiting, leaving]
    for process in everyone:
        process.stdout.readline()
    cluster.down()
    for process in everyone:
        resume(process)

    assert finish(done) == (0, "")
    for call, process in interrupted.items():
        status, errors = finish(process)
        assert "KeyboardInterrupt" in errors, call
        assert status == -signal.SIGINT, call
        assert losses[call] in errors if call in losses else "aren't saved" not in errors, call
    assert finish(exiting)[1].count("7 rounds, from round 1 on, aren't saved") == 1
    status, errors = finish(leaving)
    assert (status, errors.count("7 rounds")) == (1, 1)


def test_a_forked_child_reconnects_and_leaves_its_parents_ends_whole(
    start: Start, cluster_file: Path
) -> None:
    script = """
        import pytest, warnings
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")  # Python's own, from 3.12.
        producer, consumer = cluster.open_producer(name, dem), cluster.open_consumer(name)
        decoder, unused = (sg.Decoder(producer.model, cluster_file=file) for _ in range(2))
        producer.append([1])
        correction = consumer.read(120)
        if os.fork() == 0:
            for call in (
                lambda: producer.append([1]), lambda: producer.append_shots([[1]]), producer.end_shot,
                producer.flush, producer.seal, producer.close, lambda: producer.position, lambda:
                producer.acknowledged, consumer.read, consumer.read_shots, consumer.flush, lambda:
                consumer.confirm(correction), lambda: consumer.saved, lambda: consumer.finished,
            ):
                pytest.raises(sg.Error, call).match("forked")
            assert decoder.decode([1]) == [1]
            with cluster:
                producer = cluster.open_producer(name + "-child", dem)
                producer.append([1])
            assert cluster.open_consumer(name + "-child").read(120).observables == [1]
            cluster.delete_stream(name + "-child")
            sys.exit()
        assert os.wait()[1] == 0
        assert decoder.decode([1]) == unused.decode([1]) == [1]
        producer.append([0])
        assert consumer.read(120).shot == 1
    """
    assert finish(start(script, cluster_file, "forked")) == (0, "")


def test_daemon_threads_in_any_call_let_python_exit(
    start: Start, make_cluster: Callable[..., Cluster]
) -> None:
    script = """
        producer, consumer = cluster.open_producer(name, dem), cluster.open_consumer(name)
        local, remote = sg.Decoder(producer.model), sg.Decoder(producer.model, cluster_file=file)
        called = threading.Semaphore(0)
        def repeat(call):
            call()
            called.release()
            while True:
                call()
        calls = [
            lambda: local.decode_batch(shots[:100]), lambda: local.decode([1]), lambda: remote.decode([1]),
            lambda: (producer.append([1]), producer.flush()), lambda: consumer.confirm(consumer.read()),
            lambda: sg.Model.from_detector_error_model(dem), lambda: cluster.delete_stream("none"),
        ]
        for call in calls:
            threading.Thread(target=repeat, args=[call], daemon=True).start()
        for _ in calls:
            called.acquire()
    """
    file = make_cluster(1, "--tls").file
    for process in [start(script, file, f"daemon{number}") for number in range(4)]:
        assert finish(process) == (0, "")


def test_a_decoders_stream_expires_but_no_named_one(start: Start, cluster: Cluster) -> None:
    def streams() -> list[str]:
        return sorted(row["name"][:8] for row in json.loads(cluster.run("stream", "list", "--json").stdout))

    script = """
        decoder = sg.Decoder(cluster.open_producer(name, dem).model, cluster_file=file)
        pause()
        assert decoder.decode([1]) == [1]
    """
    killed, stopped, idle = (start(script, cluster.file, name) for name in ("killed", "stopped", "idle"))
    for process in (killed, stopped, idle):
        process.stdout.readline()
    assert streams().count("predict-") == 3
    killed.kill()
    stopped.send_signal(signal.SIGSTOP)
    wait_until(lambda: streams().count("predict-") < 2)
    assert streams() == ["idle", "killed", "predict-", "stopped"]
    stopped.send_signal(signal.SIGCONT)
    for process in (stopped, idle):
        resume(process)
        assert finish(process) == (0, "")


def test_the_manuals_examples_run_twice_with_the_same_count(cluster: Cluster, tmp_path: Path) -> None:
    examples = re.findall(r"```python\n(.*?)```", (ROOT / "docs" / "python.md").read_text(), re.DOTALL)
    os.symlink(cluster.directory, tmp_path / "cluster")
    command = [sys.executable, "-W", "error", "-c", "\n".join(examples)]
    for _ in range(2):
        done = subprocess.run(
            command, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT, check=False
        )
        assert (done.returncode, done.stderr) == (0, "")
        in_process, streamed = re.findall(r"(\d+) logical errors", done.stdout)
        assert in_process == streamed
