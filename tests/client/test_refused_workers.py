"""`multiprocessing` workers whose streams are full."""

import signal
import textwrap
from collections.abc import Callable

import pytest

from client.test_python_clients import run_script
from harness import PROGRAM, Cluster

START = """
import multiprocessing, numpy as np, os, pytest, seamgrid as sg, signal, stim, sys, threading, time
from contextlib import suppress

circuit = stim.Circuit("\\n".join(f"M(0.1) {q} \\n DETECTOR({q}, 0) rec[-1]" for q in range(48)))
circuit.insert(0, stim.Circuit("E(0.1) X0 X47"))  # So a shot is one round.
shots = np.random.default_rng(1).integers(3, size=(600_000, 48), dtype=np.uint8) == 0
cluster = sg.Cluster(sys.argv[1])

def in_a_worker(work, limit_s=50):
    worker = multiprocessing.get_context("fork").Process(target=work, daemon=True)
    worker.start()
    worker.join(limit_s)
    return worker.exitcode

def saved():
    return cluster.open_producer("own", circuit).position.shot
"""

Run = Callable[[str], str]


@pytest.fixture
def run(make_cluster: Callable[..., Cluster]) -> Run:
    cluster = make_cluster(1, "--units", 1)
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    return lambda script: run_script(START + textwrap.dedent(script), cluster.file, limit_s=300).stdout


def test_a_refused_call_leaves_nothing_for_the_next_producer(run: Run) -> None:
    returned, saved = run("""
        returned = multiprocessing.RawValue("q")

        def work():
            producer = cluster.open_producer("own", circuit, when_full="raise")
            with suppress(sg.BacklogFull):
                while True:
                    producer.append_shots(shots[:50_000])
                    returned.value += 50_000
            os._exit(0)

        assert in_a_worker(work) == in_a_worker(work) == 0
        print(returned.value, saved())
    """).split()
    assert returned == saved != "0"


def test_a_call_that_got_no_grant_says_that_it_was_taken(run: Run) -> None:
    said = run(
        """
        def work():
            device = cluster.open_device("own", wide, when_full="raise", soft_readout=True)
            append = lambda: device.append_measurements(bits, flip_probabilities=chances)
            os.kill(node, signal.SIGSTOP)  # For far longer than a client waits for a grant.
            threading.Timer(15, os.kill, (node, signal.SIGCONT)).start()
            pytest.raises(TimeoutError, append).match("were taken.*Don't repeat")
            assert device.position == (len(bits), 0)
            pytest.raises(sg.BacklogFull, append)
            while device.acknowledged < device.position:
                with suppress(TimeoutError):
                    device.read(0.1)
            os.kill(os.getpid(), signal.SIGTERM)

        import json, subprocess
        status = subprocess.check_output([PROGRAM, "status", "--json", "--cluster", sys.argv[1]])
        node = json.loads(status)["nodes"][0]["pid"]
        wide = stim.Circuit.generated(
            "repetition_code:memory", distance=501, rounds=3, before_measure_flip_probability=0.01)
        bits = np.zeros((6000, wide.num_measurements), bool)
        chances = np.random.default_rng(1).random(bits.shape, np.float32) / 4
        print(in_a_worker(work, 200), cluster.open_device("own", wide, soft_readout=True).position.shot)
    """.replace("PROGRAM", repr(str(PROGRAM)))
    )
    assert said == f"{-signal.SIGTERM} 6000\n"


def test_a_call_that_can_never_have_room_takes_nothing(run: Run) -> None:
    said = run("""
        def work():
            producer = cluster.open_producer("own", circuit, when_full="raise")
            many = np.tile(np.packbits(shots, axis=1), (8, 1))
            pytest.raises(sg.Error, producer.append_shots, many, bit_packed=True).match("Append less at once")
            producer.append_shots(shots)
            os.kill(os.getpid(), signal.SIGTERM)

        print(in_a_worker(work), saved())
    """)
    assert said == f"{-signal.SIGTERM} 600000\n"


def test_a_devices_refused_call_leaves_its_shot_as_it_was(run: Run) -> None:
    said = run("""
        def work():
            device = cluster.open_device("own", wide, when_full="raise", soft_readout=True)
            device.append_measurements(bits[0, :777], flip_probabilities=chances[0, :777], sweep_bits=[1])
            with pytest.raises(sg.Error, match="Append less at once"):
                device.append_measurements(np.ones(chances.size, bool), flip_probabilities=chances.ravel())
            assert device.position == (0, 777)
            device.end_shot(bits[0, 777:], flip_probabilities=chances[0, 777:])
            alone = sg.Device(wide, soft_readout=True)
            alone.end_shot(bits[0], flip_probabilities=chances[0], sweep_bits=[1])
            got, wanted = device.read(), alone.read()
            assert got.completes_shot and got.observables == wanted.observables
            assert len(got.edges) > 5 and np.array_equal(got.edges, wanted.edges)

        wide = stim.Circuit.generated(
            "repetition_code:memory", distance=501, rounds=3, before_measure_flip_probability=0.01)
        wide.insert(len(wide) - 503, stim.Circuit("CX sweep[0] 2"))
        bits = wide.compile_sampler(seed=1).sample(1)
        chances = np.random.default_rng(1).random((6000, wide.num_measurements), np.float32) / 4
        print(in_a_worker(work), *cluster.open_device("own", wide, soft_readout=True).position)
    """)
    assert said == "0 1 0\n"


def test_asking_for_room_changes_no_outcome_of_a_program(run: Run) -> None:
    said = run("""
        def outcomes(end):
            for row in shots[:30]:
                for k, name in enumerate(["start", "idle", "idle", "end"]):
                    end.append(name, row[12 * k :][: blocks[name].num_measurements])
            end.close()
            return [(each.outcomes, each.edges.tolist()) for each in end], end.outcome(0)

        def work():
            assert outcomes(cluster.open_program("own", program, when_full="raise")) == wanted

        one = stim.Circuit("X_ERROR(0.01) 0 1 2 \\n MZZ(0.01) 0 1 1 2 \\n"
                           "DETECTOR rec[-2] rec[-4] \\n DETECTOR rec[-1] rec[-3]")
        blocks = dict(start=stim.Circuit("MZZ 0 1 1 2") + one, idle=one * 5,
                      end=one + stim.Circuit("M 0 \\n OBSERVABLE_INCLUDE(0) rec[-1]"))
        program = sg.Program(blocks, after=dict(start=["idle"], idle=["idle", "end"]))
        wanted = outcomes(program.open())
        print(in_a_worker(work), len(wanted[0]))
    """)
    assert said == "0 60\n"


@pytest.mark.parametrize("is_device", [False, True])
def test_a_worker_hears_that_its_shot_cannot_fit_and_seals_it(run: Run, is_device: bool) -> None:
    said = run(f"""
        def work():
            long = stim.Circuit.generated("repetition_code:memory", distance=49, rounds=30,
                before_round_data_depolarization=0.01, before_measure_flip_probability=0.01)
            end = (cluster.open_device if {is_device} else cluster.open_producer)(
                "own", long, when_full="raise", core=0, rounds_per_shot=1_000_000)
            with pytest.raises(sg.Error, match="the shot can't be finished"):
                while True:
                    before = end.position
                    with suppress(sg.BacklogFull):
                        (end.append_measurements if {is_device} else end.append)(shots[:10_000])
            assert end.position == before
            end.seal()
            assert end.position.shot == 1

        print(in_a_worker(work))
    """)
    assert said == "0\n"


@pytest.mark.parametrize("ending", ["seal", "close"])
@pytest.mark.parametrize("is_device", [False, True])
@pytest.mark.parametrize("is_raised", [False, True])
def test_held_rounds_are_dropped_only_by_a_seal_that_has_no_room(
    run: Run, is_raised: bool, is_device: bool, ending: str
) -> None:
    said = run(f"""
        import subprocess

        def work():
            wide = stim.Circuit.generated("repetition_code:memory", distance=801, rounds=100,
                before_round_data_depolarization=1e-4, before_measure_flip_probability=1e-4)
            limit = lambda mib: subprocess.run(["{PROGRAM}", "user", "limit", "default", "--unread_mib", mib,
                "--cluster", sys.argv[1]], check=True, capture_output=True)
            limit("100")  # Its windows need that to open.
            end = (cluster.open_device if {is_device} else cluster.open_producer)(
                "own", wide, when_full="raise", rule="plain", core=30_000, rounds_per_shot=sg.ENDLESS)
            limit("1")
            taken = 0
            with pytest.raises(sg.Error, match="the shot can't be finished"):
                while True:
                    with suppress(sg.BacklogFull):
                        (end.append_measurements if {is_device} else end.append)(shots[:50_000].ravel())
                        taken += 3000
            if {is_raised}:
                limit("100")
            try:
                end.{ending}()
            except sg.Error as error:
                assert "the shot can't be finished" in str(error)
                return print("refused", flush=True)
            end.close()
            rounds = sum(each.rounds for each in (end if {is_device} else cluster.open_consumer("own")))
            print({{0: "all", 1: "most", 2: "most"}}[taken - rounds], flush=True)

        print(in_a_worker(work, 250))
    """)
    # A device's held rounds travel in one batch with its seal, which the nodes always take.
    without_room = "all" if is_device else "most" if ending == "seal" else "refused"
    assert said.split() == ["all" if is_raised else without_room, "0"]


@pytest.mark.parametrize("size", [10_000, 200_000])
@pytest.mark.parametrize("is_device", [False, True])
def test_one_that_is_refused_makes_room_by_reading_and_repeats_its_call(
    run: Run, is_device: bool, size: int
) -> None:
    said = run(f"""
        def work():
            if {is_device}:
                device = cluster.open_device("own", circuit, when_full="raise")
                append = device.append_measurements
                read = lambda: [device.read(0.1), *iter(device.poll, None)]
            else:
                append = cluster.open_producer("own", circuit, when_full="raise").append_shots
                consumer = cluster.open_consumer("own")
                read = lambda: consumer.confirm(consumer.read_shots(0.1))
            taken = refusals = 0
            while taken < len(shots):
                try:
                    append(shots[taken : taken + {size}])
                    taken += {size}
                except sg.BacklogFull:
                    refusals += 1
                    with suppress(TimeoutError):
                        read()
            assert refusals
            os.kill(os.getpid(), signal.SIGTERM)

        print(in_a_worker(work), saved())
    """)
    assert said == f"{-signal.SIGTERM} 600000\n"


def test_a_devices_reader_confirms_while_its_writer_waits_for_room(run: Run) -> None:
    said = run("""
        def work():
            device = cluster.open_device("own", circuit)
            threading.Thread(target=device.append_measurements, args=[shots]).start()
            while (shot := device.read().shot) < len(shots) - 1:
                if shot % 10_000 == 0:
                    device.confirm(b"%d" % shot)

        print(in_a_worker(work), saved())
    """)
    assert said == "0 600000\n"


@pytest.mark.parametrize("kind", ["the largest batch", "an endless shot", "a long last block"])
def test_a_call_that_fits_a_batch_is_saved_whole_or_moves_nothing(run: Run, kind: str) -> None:
    said = run(f"""
        long = lambda rounds: stim.Circuit.generated(
            "repetition_code:memory", distance=49, rounds=rounds,
            before_round_data_depolarization=0.01, before_measure_flip_probability=0.01)
        bits = shots.ravel()

        def work():
            if {kind!r} == "the largest batch":
                end = cluster.open_producer("own", circuit, when_full="raise")
                calls = [lambda: end.append_shots(shots[:65_536])]
            elif {kind!r} == "an endless shot":
                end = cluster.open_device("own", long(30), when_full="raise", rounds_per_shot=sg.ENDLESS)
                calls = [lambda: end.end_shot(bits[: 48 * 6300 + 49])]
            else:
                one = stim.Circuit("X_ERROR(0.01) 0 1 2 \\n MZZ(0.01) 0 1 1 2 \\n SHIFT_COORDS(0, 1) \\n"
                                   "DETECTOR(0, 0) rec[-2] rec[-4] \\n DETECTOR(1, 0) rec[-1] rec[-3]")
                blocks = dict(start=stim.Circuit("MZZ 0 1 1 2") + one, end=one * 4100)
                program = sg.Program(blocks, after=dict(start=["end"]))
                end = cluster.open_program("own", program, when_full="raise")
                calls = [lambda: end.append("start", bits[:4]), lambda: end.append("end", bits[:8200])]
            with pytest.raises(sg.BacklogFull):
                for call in calls * 1000:
                    before = end.position
                    call()
            assert end.position == before and before.shot > 0
            end.flush(10)

        print(in_a_worker(work))
    """)
    assert said == "0\n"


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_worker_repeats_a_call_that_is_larger_than_its_limit(
    make_cluster: Callable[..., Cluster], nodes: int
) -> None:
    script = """
        circuit = sg.Model.from_detector_error_model("\\n".join(f"error(0.1) D{i}" for i in range(48)))
        shots = shots[:150_000]

        def work():
            producer = cluster.open_producer("own", circuit, when_full="raise")
            consumer = cluster.open_consumer("own")
            producer.append_shots(shots)
            pytest.raises(sg.BacklogFull, producer.append_shots, shots)
            assert producer.position.shot == producer.acknowledged / circuit.rounds == 150_000
            while producer.position.shot == 150_000:
                with suppress(TimeoutError):
                    consumer.confirm(consumer.read_shots(0.1))
                with suppress(sg.BacklogFull):
                    producer.append_shots(shots)
            os.kill(os.getpid(), signal.SIGTERM)

        print(in_a_worker(work), saved())
    """
    cluster = make_cluster(nodes, "--units", 1)
    cluster.run("user", "limit", "default", "--unread_mib", 2)
    assert run_script(START + textwrap.dedent(script), cluster.file).stdout == f"{-signal.SIGTERM} 300000\n"
