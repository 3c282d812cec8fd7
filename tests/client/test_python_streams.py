"""The streaming client, on a local cluster."""

import json
import multiprocessing
import pickle
import re
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import TESTS, Cluster, wait_until
from seamgrid.circuits import error_model, modular_memory

TIMEOUT = 120


def memory(rounds: int) -> stim.Circuit:
    return modular_memory(distance=3, rounds=rounds, p_bulk=0.003, p_seam=0.03)


@pytest.fixture(scope="module")
def client(cluster_file: Path) -> sg.Cluster:
    return sg.Cluster(cluster_file)


@pytest.fixture
def name(client: sg.Cluster, request: pytest.FixtureRequest) -> Iterator[str]:
    yield request.node.originalname
    client.delete_stream(request.node.originalname)


def read_all(consumer: sg.Consumer) -> list[sg.Correction]:
    return list(iter(lambda: consumer.read(TIMEOUT), None))


def edges_of(corrections: list[sg.Correction], shot: int) -> list[list[int]]:
    return [edge for part in corrections if part.shot == shot for edge in part.edges.tolist()]


@pytest.mark.parametrize("rule", ["plain", "correlated"])
def test_shots_may_be_appended_in_any_pieces(client: sg.Cluster, name: str, rule: str) -> None:
    events = memory(40).compile_detector_sampler(seed=1).sample(12)
    producer = client.open_producer(name, memory(9), rounds_per_shot=40, rule=rule, core=5, buffer=2)
    assert producer.lookahead == 6
    for piece in np.array_split(events[:7].reshape(-1)[:-100], 23):
        producer.append(piece)
    assert producer.position.shot == 6
    producer.append_shots(np.packbits(events[6:9], axis=1, bitorder="little"), bit_packed=True)
    producer.append_shots(events[9:])
    producer.close(TIMEOUT)
    assert producer.acknowledged == 12 * 40

    corrections = read_all(client.open_consumer(name))
    model = sg.Model.from_stim_circuit(memory(40)).with_window(core=5, buffer=2)
    decoder = sg.Decoder(model, enable_correlations=rule == "correlated")
    predictions = [part.observables for part in corrections if part.completes_shot]
    assert np.array_equal(predictions, decoder.decode_batch(events))
    for shot, row in enumerate(events):
        assert edges_of(corrections, shot) == decoder.decode_to_edges_array(row).tolist()
    for part in corrections:
        for (low, _), round in zip(part.edges, part.edge_rounds.tolist(), strict=True):
            assert model.first_detector(round) <= low < model.first_detector(round + 1)


def test_an_endless_shot_is_corrected_as_it_goes_and_ends_with_its_readout(
    client: sg.Cluster, name: str
) -> None:
    events = memory(101).compile_detector_sampler(seed=2).sample(1)[0]
    decoder = sg.Decoder.from_stim_circuit(memory(101))
    producer = client.open_producer(name, memory(9), rounds_per_shot=sg.ENDLESS)
    consumer = client.open_consumer(name)
    enough = decoder.model.first_detector(producer.lookahead + 1)
    producer.append(events[:enough])
    first = consumer.read(TIMEOUT)
    assert (first.round, first.rounds) == (0, producer.model.core)

    readout = decoder.model.first_detector(1)
    producer.append(events[enough:-readout])
    with pytest.raises(sg.Error, match="needs"):
        producer.end_shot(events[-readout:-1])
    producer.end_shot(events[-readout:])
    producer.close(TIMEOUT)
    corrections = [first, *read_all(consumer)]
    assert edges_of(corrections, 0) == decoder.decode_to_edges_array(events).tolist()
    assert corrections[-1].completes_shot
    assert np.array_equal(corrections[-1].observables, decoder.decode(events))


def test_a_sealed_shot_is_corrected_but_not_complete(client: sg.Cluster, name: str) -> None:
    events = memory(9).compile_detector_sampler(seed=3).sample(2)
    producer = client.open_producer(name, memory(9))
    producer.append(events[0, : producer.model.first_detector(4) + 1])
    producer.seal(TIMEOUT)
    producer.append_shots(events[1:])
    producer.close(TIMEOUT)
    parts = [(c.shot, c.rounds, c.sealed, c.completes_shot) for c in read_all(client.open_consumer(name))]
    assert parts == [(0, 4, True, False), (1, 9, False, True)]


def test_an_unexplained_shot_fails_alone(client: sg.Cluster, name: str) -> None:
    producer = client.open_producer(name, stim.DetectorErrorModel("error(0.1) D0 D1 L0"))
    producer.append_shots([[1, 1], [1, 0], [1, 1]])
    producer.close(TIMEOUT)
    parts = [(c.failed, c.observables.tolist()) for c in read_all(client.open_consumer(name))]
    assert parts == [(False, [1]), (True, [0]), (False, [1])]


def test_a_consumer_resumes_in_mid_shot_with_its_observables(client: sg.Cluster, name: str) -> None:
    events = memory(200).compile_detector_sampler(seed=4).sample(1)[0]
    model = sg.Model.from_stim_circuit(memory(200))
    producer = client.open_producer(name, model)
    producer.append(events[: model.first_detector(producer.lookahead + 1)])
    for round in range(producer.lookahead + 1, 200, model.core):
        consumer = client.open_consumer(name)
        part = consumer.read(TIMEOUT)
        assert part.round == consumer.saved.position.round == int(consumer.saved.state or 0)
        consumer.confirm(part, b"%d" % part.end.round)
        consumer.flush(TIMEOUT)
        producer.append(
            events[model.first_detector(round) : model.first_detector(min(round + model.core, 200))]
        )
    producer.close(TIMEOUT)
    assert np.array_equal(
        read_all(client.open_consumer(name))[-1].observables, sg.Decoder(model).decode(events)
    )


def test_a_full_backlog_raises_or_blocks_and_loses_nothing(make_cluster: Callable[..., Cluster]) -> None:
    nodes = make_cluster(1)
    nodes.down()
    nodes.file.write_text(re.sub(r"stream_unread_mib = .*", "stream_unread_mib = 1", nodes.file.read_text()))
    nodes.up()
    client = sg.Cluster(nodes.file)
    model = sg.Model.from_stim_circuit(modular_memory(distance=9, rounds=30, p_bulk=0.001))
    # Half of all detectors fire, which fills the stream's bounds soonest.
    shots = np.random.default_rng(1).integers(256, size=(500, (model.num_detectors + 7) // 8), dtype=np.uint8)
    producer = client.open_producer("full", model, when_full="raise")

    def append_until_refused() -> None:
        for _ in range(10_000):
            producer.append_shots(shots, bit_packed=True)

    with pytest.raises(sg.BacklogFull, match="refused"):
        append_until_refused()
    taken = producer.position.shot
    assert taken % len(shots) == 0
    with pytest.raises(TimeoutError):
        producer.flush(0)

    def append_more_and_close() -> None:
        producer.flush(TIMEOUT)
        blocking = client.open_producer("full", model, when_full="block")
        blocking.append_shots(np.tile(shots, (10, 1)), bit_packed=True)
        blocking.close(TIMEOUT)

    consumer = client.open_consumer("full")
    predictions = []
    threading.Thread(target=append_more_and_close, daemon=True).start()
    while part := consumer.read(TIMEOUT):
        predictions += [part.observables] * part.completes_shot
        consumer.confirm(part)
    expected = sg.Decoder(model).decode_batch(shots, bit_packed_shots=True)
    assert np.array_equal(predictions, np.tile(expected, (taken // len(shots) + 10, 1)))


def test_a_recorded_file_is_counted_once_though_both_ends_are_killed(
    client: sg.Cluster, cluster_file: Path, name: str, tmp_path: Path
) -> None:
    shots, circuit = 3000, memory(15)
    circuit.to_file(tmp_path / "circuit.stim")
    measurements = circuit.compile_sampler(seed=5).sample(shots)
    np.packbits(measurements, axis=1, bitorder="little").tofile(tmp_path / "measurements.b8")
    events, flips = circuit.compile_m2d_converter().convert(
        measurements=measurements, separate_observables=True
    )
    wrong = np.flatnonzero(sg.Decoder.from_stim_circuit(circuit).decode_batch(events) != flips)

    def start(role: str, limit: int = shots) -> subprocess.Popen[str]:
        command = [
            sys.executable,
            TESTS / "recorded_run.py",
            role,
            cluster_file,
            name,
            tmp_path,
            str(limit),
        ]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    # Each end prints the shots that it passes. It is killed, without warning, just after each of these.
    for kill_at in (500, 1200, 2100):
        for role, shot in (("produce", kill_at), ("consume", kill_at - 300)):
            with start(role, kill_at + 300) as process:
                reached = any(int(line) >= shot for line in process.stdout)
                process.kill()
            assert reached
    with start("produce") as producer, start("consume") as consumer:
        resumed_at = [
            int(process.communicate(timeout=TIMEOUT)[0].split()[0]) for process in (producer, consumer)
        ]
    assert (producer.returncode, consumer.returncode) == (0, 0)
    assert min(resumed_at) > 0
    tally = json.loads(client.open_consumer(name).saved.state)
    assert tally == {"shots": shots, "errors": len(wrong), "sum_of_wrong_shots": int(wrong.sum())}


def produce_around_a_pause(cluster_file: Path) -> None:
    client = sg.Cluster(cluster_file)
    shots = memory(30).compile_detector_sampler(seed=1).sample(3)
    producer = client.open_producer("slept", memory(30))
    producer.append(shots[0, :100])
    producer.flush(TIMEOUT)
    subprocess.run(["sh", "-c", "kill -STOP $PPID; sleep 10; kill -CONT $PPID"], check=True)

    with pytest.raises(sg.ShotSealed):  # noqa: PT012 - Either call may be the first to learn of it.
        producer.append(shots[0, 100:])
        producer.flush(TIMEOUT)
    producer.seal(TIMEOUT)
    producer.append_shots(shots[producer.position.shot :])
    producer.close(TIMEOUT)


def test_a_producer_goes_on_after_the_nodes_seal_its_shot(cluster: Cluster) -> None:
    cluster.seal_after(2)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as other_process:
        other_process.submit(produce_around_a_pause, cluster.file).result()
    parts = read_all(sg.Cluster(cluster.file).open_consumer("slept"))
    assert [(part.shot, part.sealed) for part in parts if part.sealed] == [(0, True)]
    assert parts[-1].shot == 2


def test_a_producer_that_returns_long_after_its_death_finishes_its_shot(cluster: Cluster) -> None:
    cluster.seal_after(1)
    cluster.down()
    cluster.file.write_text(
        re.sub(r"stream_unread_mib = .*", "stream_unread_mib = 1", cluster.file.read_text())
    )
    cluster.up()
    circuit = modular_memory(distance=3, rounds=100_000, p_bulk=0.01, p_seam=0.03)
    events = circuit.compile_detector_sampler(seed=1).sample(12)
    client = sg.Cluster(cluster.file)
    first = multiprocessing.get_context("spawn").Process(
        target=append_all, args=[cluster.file, circuit, events]
    )
    first.start()

    def streams() -> list[dict[str, int]]:
        return json.loads(cluster.run("stream", "list", "--json").stdout)

    wait_until(lambda: any(stream["refusals"] for stream in streams()))
    first.kill()
    first.join()
    witness = client.open_producer(
        "witness", memory(9)
    )  # Its shot is sealed no sooner than the other would be.
    witness.append(np.zeros(witness.model.first_detector(2), bool))
    del witness
    assert client.open_consumer("witness").read(TIMEOUT).sealed

    threading.Thread(target=append_all, args=[cluster.file, circuit, events], daemon=True).start()
    consumer, counted = client.open_consumer("long"), []
    while predictions := consumer.read_shots(TIMEOUT):
        assert predictions.complete.all()
        counted += zip(predictions.shots, predictions.observables[:, 0], strict=True)
        consumer.confirm(predictions)
    assert counted == list(enumerate(sg.Decoder.from_stim_circuit(circuit).decode_batch(events)[:, 0]))


def append_all(cluster_file: Path, circuit: stim.Circuit, events: np.ndarray) -> None:
    producer = sg.Cluster(cluster_file).open_producer("long", circuit)
    producer.append_shots(events[producer.position.shot :])
    producer.close(TIMEOUT)


def test_a_refused_call_takes_nothing(client: sg.Cluster, name: str) -> None:
    rows = memory(9).compile_detector_sampler(seed=1).sample(3, append_observables=True)
    producer = client.open_producer(name, memory(9))
    for wrong in (rows, rows[0], rows[np.newaxis]):
        with pytest.raises(sg.Error, match="observables"):
            producer.append(wrong)
    with pytest.raises(sg.Error, match="0 or 1"):
        producer.append([*rows[0, :-1], 0, 0, 2])
    assert (producer.position, producer.next_detector) == (sg.Position(0, 0, 0), 0)
    producer.append(rows[0, : producer.model.first_detector(4)])
    producer.flush(TIMEOUT)

    longer = client.open_producer(name, memory(9), rounds_per_shot=12)
    shots = memory(12).compile_detector_sampler(seed=1).sample(2)
    for call in (longer.append, longer.append_shots, longer.end_shot):
        with pytest.raises(sg.Error, match="seal it first"):
            call(shots)
    assert longer.position == sg.Position(0, 4, 4)
    longer.seal(TIMEOUT)
    longer.append_shots(shots)
    longer.close(TIMEOUT)
    predictions = [
        (c.shot, c.rounds_per_shot) for c in read_all(client.open_consumer(name)) if c.completes_shot
    ]
    assert predictions == [(1, 12), (2, 12)]


@pytest.mark.parametrize("length", [sg.ENDLESS, 80])
@pytest.mark.parametrize("rounds_before", [5, 50])
def test_a_reopened_stream_keeps_its_rule_and_its_shots_length(
    client: sg.Cluster, name: str, length: int, rounds_before: int
) -> None:
    events = memory(80).compile_detector_sampler(seed=1).sample(1)[0]
    decoder = sg.Decoder.from_stim_circuit(memory(80), rule="correlated")
    with client.open_producer(name, memory(9), rounds_per_shot=length, rule="correlated") as first:
        first.append(events[: decoder.model.first_detector(rounds_before)])
        assert first.position.round == rounds_before
    second = client.open_producer(name, memory(9))
    assert second.rounds_per_shot == length
    second.append(events[second.next_detector : -5])
    second.end_shot(events[-5:])
    second.close(TIMEOUT)
    assert edges_of(read_all(client.open_consumer(name)), 0) == decoder.decode_to_edges_array(events).tolist()


def test_an_endless_shot_may_end_in_wider_rounds(client: sg.Cluster, name: str) -> None:
    def model(rounds: int) -> sg.Model:
        chain = "\n".join(f"error(0.1) D{k} D{k + 1}\ndetector({k}, 0) D{k}" for k in range(8))
        body = "error(0.1) D0 L0\nerror(0.1) D0 D1\ndetector(0, 0) D0\nshift_detectors(0, 1) 1"
        text = f"repeat {rounds} {{\n{body}\n}}\n{chain}\ndetector(8, 0) D8\nerror(0.1) D8"
        return sg.Model.from_detector_error_model(text).with_window(core=10, buffer=5)

    events = np.random.default_rng(1).random(model(100).num_detectors) < 0.2
    producer = client.open_producer(name, model(30), rounds_per_shot=sg.ENDLESS)
    for event in events[:-1]:
        producer.append([event])
    producer.end_shot(events[-1:])
    producer.close(TIMEOUT)
    wanted = sg.Decoder(model(100)).decode_to_edges_array(events)
    assert edges_of(read_all(client.open_consumer(name)), 0) == wanted.tolist()


def test_confirm_saves_only_what_this_stream_has_delivered(client: sg.Cluster, name: str) -> None:
    model = sg.Model.from_stim_circuit(memory(60)).with_window(core=10, buffer=5)
    events = memory(60).compile_detector_sampler(seed=1).sample(2)
    other = client.open_producer(f"{name}-other", model)
    other.append(events)
    other.close(TIMEOUT)
    foreign = read_all(client.open_consumer(f"{name}-other"))
    client.delete_stream(f"{name}-other")

    producer = client.open_producer(name, model)
    producer.append(events[0, : model.first_detector(30)])
    with client.open_consumer(name) as consumer:
        own = consumer.read(TIMEOUT)
        with pytest.raises(sg.Error, match="another stream"):
            consumer.confirm(foreign[0])
        own.observables[:] ^= 1
        consumer.confirm(pickle.loads(pickle.dumps(own)), bytearray(b"tally"))
    producer.append_shots(events)
    producer.close(TIMEOUT)

    consumer = client.open_consumer(name)
    assert consumer.saved == sg.Cursor(own.end, b"tally")
    rest = read_all(consumer)
    assert np.array_equal(
        [c.observables for c in rest if c.completes_shot], sg.Decoder(model).decode_batch(events)
    )
    with pytest.raises(sg.Error, match="having read up to"):
        client.open_consumer(name).confirm(rest[-1])


def test_each_edges_observables_are_those_of_stims_errors(client: sg.Cluster, name: str) -> None:
    flips = {}
    for error in error_model(memory(30)).flattened():
        for piece in error.target_groups() if error.type == "error" else ():
            detectors = sorted(target.val for target in piece if target.is_relative_detector_id())
            flips[(*detectors, -1)[:2]] = [len(piece) - len(detectors)]
    producer = client.open_producer(name, memory(9), rounds_per_shot=30)
    assert producer.model.edge_observables(list(flips), rounds_per_shot=30).tolist() == list(flips.values())
    with pytest.raises(sg.Error, match="no edge"):
        producer.model.edge_observables([[0, 100]])

    producer.append_shots(memory(30).compile_detector_sampler(seed=1).sample(50))
    producer.close(TIMEOUT)
    consumer, total = client.open_consumer(name), 0
    for part in read_all(consumer):
        total += consumer.model.edge_observables(part.edges, rounds_per_shot=part.rounds_per_shot).sum()
        assert total % 2 == part.observables[0]
        total *= not part.completes_shot
