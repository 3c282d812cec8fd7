"""Python's producers, consumers and decoders on a cluster, beside threads, pauses and odd input."""

import json
import os
import signal
import subprocess
import sys
import textwrap
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import PROGRAM, children, paused, wait_until
from seamgrid import _core
from seamgrid.circuits import modular_memory


def memory(basis: str = "z", rounds: int = 5) -> stim.Circuit:
    return stim.Circuit.generated(
        f"surface_code:rotated_memory_{basis}", distance=5, rounds=rounds, after_clifford_depolarization=0.001
    )


def run_script(script: str, *arguments: object, limit_s: float = 60) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", textwrap.dedent(script), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=limit_s, check=True)


@pytest.mark.parametrize("opens_in", ["run", "feed"])
def test_a_worker_saves_what_its_thread_appends_after_its_run(cluster_file, opens_in):
    script = """
        import multiprocessing, numpy as np, seamgrid as sg, sys, threading

        class Device(multiprocessing.get_context("fork").Process):
            def open(self, place):
                if place == sys.argv[2]:
                    model = sg.Model.from_detector_error_model("error(0.1) D0 L0")
                    self.producer = sg.Cluster(sys.argv[1]).open_producer(f"thread-{place}", model)

            def run(self):
                self.open("run")
                threading.Thread(target=self.feed).start()

            def feed(self):
                threading.main_thread().join()
                self.open("feed")
                self.producer.append_shots(np.ones((200_000, 1), bool))

        worker = Device()
        worker.start()
        worker.join()
    """
    assert run_script(script, cluster_file, opens_in).stderr == ""
    model = sg.Model.from_detector_error_model("error(0.1) D0 L0")
    assert sg.Cluster(cluster_file).open_producer(f"thread-{opens_in}", model).position.shot == 200_000


def test_a_worker_ends_though_a_finalizer_joins_its_threads(cluster_file):
    script = """
        import multiprocessing.util, seamgrid as sg, sys, threading

        def join_threads(may_end):
            may_end.set()
            for thread in threading.enumerate():
                if thread is not threading.current_thread() and not thread.daemon:
                    thread.join()

        def work():
            model = sg.Model.from_detector_error_model("error(0.1) D0 L0")
            sg.Cluster(sys.argv[1]).open_producer("joining-worker", model).close()
            may_end = threading.Event()
            threading.Thread(target=may_end.wait, args=[5]).start()  # Newer Pythons await it first.
            multiprocessing.util.Finalize(None, join_threads, [may_end], exitpriority=-1)

        worker = multiprocessing.get_context("fork").Process(target=work)
        worker.start()
        worker.join(45)
        print(worker.exitcode)
        worker.kill()
    """
    assert run_script(script, cluster_file).stdout == "0\n"


WORKERS = """
import contextlib, ctypes, faulthandler, multiprocessing.util, os, pathlib, signal, sys, threading
from signal import signal as set_handler
import numpy as np, seamgrid as sg

def open_stream():
    global producer, name
    name, model = f"worker-{os.getpid()}", sg.Model.from_detector_error_model("error(0.1) D0 L0")
    producer = sg.Cluster(os.environ["FILE"]).open_producer(name, model)

def has_stopped(thread):
    with contextlib.suppress(OSError):
        return (thread / "stat").read_text().rpartition(") ")[2][0] in "TZX"

def feed():
    os.kill(int(os.environ["NODE"]), signal.SIGSTOP)
    threads = pathlib.Path("/proc", os.environ["NODE"], "task")
    while not all(has_stopped(thread) for thread in threads.iterdir()):
        os.sched_yield()
    print(name, flush=True)
    producer.append_shots(np.ones((1000, 1), bool))

def feed_under_faulthandler():
    faulthandler.register(signal.SIGTERM, chain=True)
    open_stream()
    feed()

def feed_and_be_killed_inside_with():
    with producer:
        feed()
        os.kill(os.getpid(), signal.SIGKILL)

def work_in_newer_order():
    open_stream()
    feed()
    threading._shutdown()  # From 3.13 on, Python does this before the finalizers.

def feed_after_another_handler():
    signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
    feed()

def feed_under_another_handler():
    old = set_handler(signal.SIGTERM, print)
    open_stream()
    feed()
    set_handler(signal.SIGTERM, old)
    assert signal.getsignal(signal.SIGTERM) is signal.SIG_DFL

def feed_after_native_code_resets_sigterm():
    ctypes.CDLL(None).signal(signal.SIGTERM, None)
    feed()

def get_sigterm_while_resetting_it():
    def after_each_call(frame, event, function):
        if event == "c_return" and function.__name__ == "signal":
            os.kill(os.getpid(), signal.SIGTERM)

    open_stream()
    feed()
    sys.setprofile(after_each_call)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    threading.Event().wait()

def feed_in_a_finalizer():
    multiprocessing.util.Finalize(None, feed, exitpriority=-1)

def feed_before_a_finalizer_exits():
    multiprocessing.util.Finalize(None, END_AT_ONCE, [0], exitpriority=-1)
    feed()

def feed_in_a_finalizer_that_exits():
    multiprocessing.util.Finalize(None, lambda: sys.exit(feed()), exitpriority=1)

def open_in_a_finalizer():
    multiprocessing.util.Finalize(None, lambda: (open_stream(), feed()), exitpriority=-1)

def open_in_a_finalizer_in_newer_order():
    open_in_a_finalizer()
    threading._shutdown()

END_AT_ONCE = os._exit
if __name__ != "__main__" and os.environ["OPENS"] == "on import":
    open_stream()
if __name__ == "__main__":
    multiprocessing.set_forkserver_preload([])
    context = multiprocessing.get_context(os.environ["METHOD"])
    task = globals()[os.environ["TASK"]]
    if os.environ["ENDS"].startswith("pool"):
        with context.Pool(1, open_stream if os.environ["OPENS"] == "at start" else None) as pool:
            pool.apply(task)
            if os.environ["ENDS"] == "pool is joined":
                pool.close()
                pool.join()
    else:
        worker = context.Process(target=task)
        worker.start()
        worker.join()
"""


@pytest.mark.parametrize(
    ("method", "opens", "task", "ends"),
    [
        ("forkserver", "on import", "feed", "process"),
        ("fork", "at start", "feed", "pool is left"),
        ("spawn", "on import", "feed", "pool is left"),
        ("fork", "at start", "feed_in_a_finalizer", "pool is joined"),
        ("fork", "at start", "feed_before_a_finalizer_exits", "pool is joined"),
        ("fork", "at start", "feed_in_a_finalizer_that_exits", "pool is joined"),
        ("fork", "at start", "feed_after_another_handler", "pool is left"),
        ("fork", "at start", "feed_after_native_code_resets_sigterm", "pool is left"),
        ("fork", "in the task", "feed_under_faulthandler", "pool is left"),
        ("spawn", "on import", "feed_and_be_killed_inside_with", "process"),
        ("fork", "in the task", "get_sigterm_while_resetting_it", "process"),
        ("fork", "in the task", "feed_under_another_handler", "pool is left"),
        ("spawn", "in the task", "feed_under_another_handler", "pool is left"),
        ("fork", "in the task", "work_in_newer_order", "process"),
        ("fork", "in the task", "open_in_a_finalizer", "process"),
        ("spawn", "in the task", "open_in_a_finalizer", "process"),
        ("forkserver", "in the task", "open_in_a_finalizer_in_newer_order", "process"),
    ],
)
def test_a_worker_waits_for_a_slow_node_however_it_ends(make_cluster, tmp_path, method, opens, task, ends):
    cluster = make_cluster(1, "--units", 1)
    node = cluster.node(0)["pid"]
    (tmp_path / "main.py").write_text(WORKERS)
    settings = {"FILE": str(cluster.file), "NODE": str(node), "METHOD": method}
    settings |= {"OPENS": opens, "TASK": task, "ENDS": ends}
    with subprocess.Popen(
        [sys.executable, tmp_path / "main.py"], env=os.environ | settings, stdout=subprocess.PIPE, text=True
    ) as script:
        try:
            name = script.stdout.readline().strip()
            with pytest.raises(subprocess.TimeoutExpired):
                script.wait(1)
        finally:
            os.kill(node, signal.SIGCONT)
    model = sg.Model.from_detector_error_model("error(0.1) D0 L0")
    assert sg.Cluster(cluster.file).open_producer(name, model).position.shot == 1000


@pytest.mark.parametrize("handler", ["signal.SIG_DFL", "lambda *_: sys.exit(-signal.SIGTERM)"])
def test_a_terminated_worker_has_saved_every_append_that_returned(make_cluster, handler):
    script = f"""
        import multiprocessing, numpy as np, os, seamgrid as sg, signal, sys, time

        context = multiprocessing.get_context("fork")
        taken, is_busy = context.RawValue("q"), context.Event()
        model = sg.Model.from_detector_error_model("error(0.1) D0 L0")

        def work():
            signal.signal(signal.SIGTERM, {handler})
            with sg.Cluster(sys.argv[1]).open_producer("busy", model) as producer:
                while True:
                    producer.append_shots(np.ones((10, 1), bool))
                    taken.value += 10
                    if taken.value == 100:
                        os.kill(int(sys.argv[2]), signal.SIGSTOP)
                        is_busy.set()

        worker = context.Process(target=work)
        worker.start()
        is_busy.wait()
        worker.join(0.3)
        worker.terminate()
        worker.join(1)
        worker.kill()
        worker.join()
        os.kill(int(sys.argv[2]), signal.SIGKILL)  # What waits in its socket goes with it.
        print(taken.value)
    """
    cluster = make_cluster(1, "--units", 1)
    taken = int(run_script(script, cluster.file, cluster.node(0)["pid"]).stdout)
    cluster.down()
    cluster.up()
    model = sg.Model.from_detector_error_model("error(0.1) D0 L0")
    assert sg.Cluster(cluster.file).open_producer("busy", model).position.shot >= taken >= 100


def test_a_worker_exits_by_its_handler_though_it_cant_save(make_cluster):
    script = """
        import multiprocessing, numpy as np, os, seamgrid as sg, signal, sys

        context = multiprocessing.get_context("fork")
        is_open, is_gone = context.Event(), context.Event()

        def work():
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
            model = sg.Model.from_detector_error_model("error(0.1) D0 L0")
            with sg.Cluster(sys.argv[1]).open_producer("doomed", model) as producer:
                is_open.set()
                is_gone.wait()
                producer.append_shots(np.ones((10, 1), bool))

        worker = context.Process(target=work)
        worker.start()
        is_open.wait()
        os.kill(int(sys.argv[2]), signal.SIGSTOP)
        os.kill(int(sys.argv[2]), signal.SIGKILL)
        is_gone.set()
        worker.join(0.5)
        worker.terminate()
        worker.join()
        print(worker.exitcode)
    """
    cluster = make_cluster(1, "--units", 1)
    assert run_script(script, cluster.file, cluster.node(0)["pid"]).stdout == "7\n"


@pytest.mark.parametrize("ending", ["confirm(); die()", "with consumer: confirm()\n            die()"])
def test_a_killed_worker_has_saved_its_cursor(cluster_file, ending):
    script = f"""
        import multiprocessing, os, seamgrid as sg, signal, sys

        def work():
            consumer = sg.Cluster(sys.argv[1]).open_consumer(sys.argv[2])
            confirm = lambda: consumer.confirm(consumer.read(), b"tally")
            die = lambda: os.kill(os.getpid(), signal.SIGKILL)
            {ending}

        multiprocessing.get_context("fork").Process(target=work).start()
    """
    client, name = sg.Cluster(cluster_file), f"cursor-{len(ending)}"
    client.open_producer(name, sg.Model.from_detector_error_model("error(0.1) D0 L0")).append([1])
    run_script(script, cluster_file, name)
    assert client.open_consumer(name).saved.state == b"tally"


def test_a_worker_says_what_it_held_back(cluster_file):
    script = """
        import multiprocessing, seamgrid as sg, sys

        def work():
            global producer
            model = sg.Model.from_detector_error_model("error(0.1) D0 D1")
            producer = sg.Cluster(sys.argv[1]).open_producer("held-in-a-worker", model)
            producer.append([1, 1, 1])

        multiprocessing.get_context("fork").Process(target=work).start()
    """
    assert "the last 1 detection events aren't saved" in run_script(script, cluster_file).stderr


@pytest.mark.parametrize("source", ["circuit", "error model"])
def test_append_refuses_rows_of_measurements(cluster_file, source):
    circuit = memory()
    given = circuit if source == "circuit" else circuit.detector_error_model(decompose_errors=True)
    producer = sg.Cluster(cluster_file).open_producer(f"measurements of a {source}", given)
    rows = circuit.compile_sampler(seed=1).sample(100)
    for array in [rows, rows[0]] if source == "circuit" else [rows]:
        with pytest.raises(sg.Error, match="append_measurements"):
            producer.append(array)
    assert (producer.position.round, producer.next_detector) == (0, 0)
    events = circuit.compile_detector_sampler(seed=1).sample(4)
    for shape in [(4, -1), (2, -1), (8, -1), (-1,)]:
        producer.append(events.reshape(shape))
    assert producer.position.shot == 16


def test_the_position_is_after_a_seal_that_timed_out(cluster):
    circuit = memory()
    events = circuit.compile_detector_sampler(seed=1).sample(10)
    producer = sg.Cluster(cluster.file).open_producer("run", circuit)
    producer.append(events[0, :60])
    producer.flush()
    first, second = (cluster.node(node)["pid"] for node in (1, 2))
    with paused(first), paused(second):
        with pytest.raises(TimeoutError):
            producer.seal(timeout=0.1)
        position, detector = producer.position, producer.next_detector
    assert (position, detector) == (sg.Position(1, 0, 3), 0)
    producer.append_shots(events[position.shot :])
    assert producer.position.shot == len(events)


def test_a_changed_circuit_changes_no_open_producer(cluster_file):
    circuit = memory("x")
    producer = sg.Cluster(cluster_file).open_producer("changed-circuit", circuit)
    measurements = circuit.compile_sampler(seed=1).sample(100)
    _, wanted = circuit.compile_m2d_converter().convert(measurements=measurements, separate_observables=True)
    circuit.clear()
    circuit += memory("z")
    assert np.array_equal(producer.append_measurements(measurements), wanted)


def confirm_as_cpp_does(consumer, correction, state):
    # The receipt ends in its header: a length, and here three bytes, or eleven in mid-shot.
    receipt, size = correction._receipt, 11 if correction.end.round else 3
    assert receipt[-size - 2 : -size] == bytes([0xC4, size])
    consumer._handle.confirm(receipt[: -size - 1] + b"\0", state)


LIKE_A_HEADER = (1 + 2**16).to_bytes(8, "little")


@pytest.mark.parametrize("state", [b"", LIKE_A_HEADER])
def test_a_cursor_in_mid_shot_without_its_observables_is_refused(cluster_file, state):
    cluster, circuit, name = sg.Cluster(cluster_file), memory(rounds=200), f"bare-cursor-{len(state)}"
    with cluster.open_producer(name, circuit, core=64) as producer:
        producer.append(np.zeros(producer.model.first_detector(100), bool))
    with cluster.open_consumer(name) as consumer:
        confirm_as_cpp_does(consumer, consumer.read(60), state)
    with pytest.raises(_core.Error, match="lacks that shot's observables"):
        cluster.open_consumer(name)


def test_a_cpp_consumers_state_between_shots_is_given_whole(cluster_file):
    cluster, circuit = sg.Cluster(cluster_file), memory(rounds=10)
    with cluster.open_producer("bare-state", circuit) as producer:
        producer.append(np.zeros(circuit.num_detectors, bool))
    with cluster.open_consumer("bare-state") as consumer:
        confirm_as_cpp_does(consumer, consumer.read(60), LIKE_A_HEADER)
    assert cluster.open_consumer("bare-state").saved.state == LIKE_A_HEADER


def test_a_read_with_gaps_returns_though_more_has_come(cluster_file):
    cluster, circuit = sg.Cluster(cluster_file), modular_memory(distance=25, rounds=50, p_bulk=0.0003)
    events = circuit.compile_detector_sampler(seed=1).sample(500, bit_packed=True)
    with cluster.open_producer("many-gaps", circuit) as producer:
        for _ in range(20):
            producer.append_shots(events, bit_packed=True)
    consumer = cluster.open_consumer("many-gaps", gaps=True)
    for _ in range(5):
        start = time.thread_time()
        assert not np.isnan(consumer.read_shots(60).gaps).any()
        assert time.thread_time() - start < 1
    cluster.delete_stream("many-gaps")


def test_events_for_a_model_without_detectors_are_refused(cluster_file):
    script = """
        import resource, seamgrid as sg, sys
        resource.setrlimit(resource.RLIMIT_CPU, (20, 20))
        model = sg.Model.from_detector_error_model("error(0.1) L0")
        try:
            sg.Cluster(sys.argv[1]).open_producer("no-detectors", model).append([0, 1])
        except sg.Error as error:
            print(error)
    """
    assert "has no detectors" in run_script(script, cluster_file).stdout


def predict_command(tmp_path, cluster):
    (tmp_path / "model.dem").write_text("error(0.1) D0 L0")
    return [
        PROGRAM,
        "predict",
        "--dem",
        tmp_path / "model.dem",
        "--in_format",
        "01",
        "--cluster",
        cluster.file,
    ]


def acknowledging_streams(cluster) -> list[str]:
    rows = json.loads(cluster.run("stream", "list", "--json").stdout)
    return [row["name"] for row in rows if row["acknowledged"]]


def test_predict_outlives_two_streams_in_one_batch(make_cluster, tmp_path):
    cluster = make_cluster(1, "--units", 1)
    (unit,) = [
        pid
        for pid in children(cluster.node(0)["pid"])
        if b"\0unit" in Path(f"/proc/{pid}/cmdline").read_bytes()
    ]
    (tmp_path / "in").write_text("1\n0\n1\n")
    with ExitStack() as stack:
        with paused(unit):
            command = [*predict_command(tmp_path, cluster), "--in", tmp_path / "in"]
            predict = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(predict.kill)
            for _ in range(2):
                wait_until(lambda: acknowledging_streams(cluster))
                cluster.run("stream", "delete", *acknowledging_streams(cluster))
        assert predict.communicate(timeout=120)[0] == "1\n0\n1\n"


def test_predict_gives_up_on_a_cluster_that_has_gone(make_cluster, tmp_path):
    cluster = make_cluster(1, "--units", 1)
    command = predict_command(tmp_path, cluster)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as predict:
        try:
            wait_until(lambda: json.loads(cluster.run("stream", "list", "--json").stdout))
            cluster.down()
            errors = predict.communicate("1\n", timeout=150)[1]
        finally:
            predict.kill()
    assert predict.returncode == 1, errors


def test_a_shot_that_is_too_large_to_decode_is_refused(cluster_file):
    circuit = modular_memory(distance=25, rounds=10, p_bulk=0.001)
    producer = sg.Cluster(cluster_file).open_producer("too-large", circuit, rounds_per_shot=300_000, core=0)
    with pytest.raises(sg.Error, match="too many to decode at once"):
        producer.append(np.zeros(100_000, bool))
    assert producer.position.stream_round == 0
