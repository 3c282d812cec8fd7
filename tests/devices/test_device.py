"""Devices, against Stim's converter and `decode_batch`."""

import asyncio
import threading
import uuid
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from device_circuits import (
    check_updates,
    echoed_repetition_code,
    events_of,
    pieces,
    random_clifford_circuit,
    surface_code,
)
from floquet import floquet
from project.test_tutorials import blocks
from seamgrid.circuits import modular_memory

Open = Callable[..., seamgrid.Device]


@pytest.fixture(params=["in_process", "on_a_cluster"])
def open_device(request: pytest.FixtureRequest) -> Open:
    if request.param == "in_process":
        return seamgrid.Device
    cluster = seamgrid.Cluster(request.getfixturevalue("cluster_file"))
    return lambda circuit, **options: cluster.open_device(uuid.uuid4().hex, circuit, **options)


def two_rounds_a_pass(rounds: int) -> stim.Circuit:
    circuit = stim.Circuit()
    for step in surface_code(3, rounds):
        if isinstance(step, stim.CircuitRepeatBlock):
            step = stim.CircuitRepeatBlock(step.repeat_count // 2, step.body_copy() + step.body_copy())
        circuit.append(step)
    return circuit


LOOPS: dict[str, Callable[[int], stim.Circuit]] = {
    "surface": lambda rounds: surface_code(9, rounds, 0.006, "x"),
    "feedback": lambda rounds: modular_memory(distance=3, rounds=rounds, p_bulk=0.004, seam="teleported"),
    "echoed": echoed_repetition_code,
    "two_rounds_a_pass": two_rounds_a_pass,
}
CIRCUITS = {
    **{name: lambda make=make: make(201) for name, make in LOOPS.items()},
    "one_round": lambda: surface_code(3, 1),
    "short": lambda: surface_code(5, 5),
    "floquet": lambda: floquet(6, 12, 0.003, 1),
    "flat": lambda: surface_code(3, 90).flattened(),
    "spectator": lambda: (
        stim.Circuit("X 99 \n X_ERROR(0.1) 99")
        + surface_code(3, 200)
        + stim.Circuit("M 99 \n DETECTOR rec[-1]")
    ),
}


@pytest.mark.parametrize("name", CIRCUITS)
def test_records_cut_at_random_places(open_device: Open, name: str) -> None:
    circuit = CIRCUITS[name]()
    measurements = circuit.compile_sampler(seed=1).sample(60)
    device, updates = open_device(circuit), []
    for piece in pieces(measurements, 2, circuit.num_measurements // 2):
        device.append_measurements(piece)
        updates += iter(device.poll, None)
    assert device.position == (60, 0)
    device.close()
    check_updates([*updates, *device], circuit, measurements, device.model)


@pytest.mark.parametrize("name", LOOPS)
def test_shots_of_other_lengths(open_device: Open, name: str) -> None:
    endless = open_device(LOOPS[name](21), rounds_per_shot=seamgrid.ENDLESS)
    for shot, (rounds, last_piece) in enumerate([(9, 0), (151, 0), (303, 3), (75, 10**9), (77, 40)]):
        circuit = LOOPS[name](rounds)
        (record,) = measurements = circuit.compile_sampler(seed=rounds).sample(1)
        cut = max(len(record) - last_piece, 0)
        for piece in pieces(record[:cut], rounds, 50):
            endless.append_measurements(piece)
        endless.end_shot(record[cut:])
        updates = [endless.read(60)]
        while not updates[-1].completes_shot:
            assert not updates[-1].final.any()
            updates.append(endless.read(60))
        for update in updates:
            update.shot -= shot
        model = seamgrid.Model.from_stim_circuit(circuit)
        check_updates(updates, circuit, measurements, model)

        fixed = open_device(LOOPS[name](21), rounds_per_shot=model.rounds)
        fixed.append_measurements(measurements)
        fixed.close()
        check_updates(list(fixed), circuit, measurements, model)


def test_a_loop_is_not_unrolled() -> None:
    device = seamgrid.Device(surface_code(3, 10**12))
    device.append_measurements(np.zeros(8000, bool))
    assert device.read(0).rounds > 0


def test_sweep_bits(open_device: Open) -> None:
    circuit = echoed_repetition_code(30)
    measurements = circuit.compile_sampler(seed=1).sample(100)
    sweep_bits = np.random.default_rng(1).random((100, 3)) < 0.5
    device, start, width = open_device(circuit), 0, circuit.num_measurements
    for piece in pieces(measurements, 3, 60):
        device.append_measurements(
            piece, sweep_bits=sweep_bits[-(-start // width) : -(-(start + len(piece)) // width)]
        )
        start += len(piece)
    device.close()
    check_updates(list(device), circuit, measurements, device.model, sweep_bits)


def test_every_gate_converts_as_in_stim() -> None:
    negated = 0
    for seed in range(150):
        circuit, draw = random_clifford_circuit(seed), np.random.default_rng(seed)
        dem = stim.DetectorErrorModel("\n".join(f"error(0.1) D{k}" for k in range(circuit.num_detectors)))
        measurements = draw.random((8, circuit.num_measurements)) < 0.5
        sweep_bits = draw.random((8, circuit.num_sweep_bits)) < 0.5
        measurements[0], sweep_bits[0] = False, False
        device = seamgrid.Device(circuit, dem=dem)
        device.append_measurements(measurements, sweep_bits=sweep_bits)
        device.close()
        updates = list(device)
        check_updates(updates, circuit, measurements, device.model, sweep_bits)
        negated += events_of(updates, 8, circuit.num_detectors)[0].sum()
    assert negated > 1000


def test_another_error_model(open_device: Open) -> None:
    circuit = modular_memory(distance=3, rounds=9, p_bulk=0.003, p_seam=0.2)
    learned = modular_memory(distance=3, rounds=9, p_bulk=0.01, p_seam=0.001).detector_error_model(
        decompose_errors=True
    )
    measurements = circuit.compile_sampler(seed=1).sample(300)
    device = open_device(circuit.without_noise(), dem=learned)
    device.append_measurements(measurements)
    device.close()
    updates = list(device)
    check_updates(updates, circuit, measurements, seamgrid.Model.from_detector_error_model(learned))
    with pytest.raises(AssertionError):
        check_updates(updates, circuit, measurements, seamgrid.Model.from_stim_circuit(circuit))
    with pytest.raises(seamgrid.Error, match="it has 24 detectors and 1 observables, but the error model"):
        open_device(surface_code(3, 3), dem=learned)


@pytest.mark.filterwarnings("ignore:a buffer of")
def test_an_observable_comes_once_it_is_final(open_device: Open) -> None:
    second = stim.Circuit(str(surface_code(3, 40)).replace("INCLUDE(0)", "INCLUDE(1)"))
    circuit = surface_code(3, 9) + stim.Circuit("SHIFT_COORDS(0, 0, 2)") + second
    measurements = circuit.compile_sampler(seed=1).sample(40)
    device, updates = open_device(circuit, core=5, buffer=4), []
    enough = 9 * 8 + 9 + 4 * 8  # The first experiment's ten layers are two cores, and a buffer follows.
    for record in measurements:
        device.append_measurements(record[:enough])
        while not (update := device.read(60)).final[0]:
            updates.append(update)
        assert (update.round + update.rounds, update.final[1]) == (10, False)
        device.append_measurements(record[enough:])
        updates.append(update)
        while not updates[-1].completes_shot:
            updates.append(device.read(60))
            assert updates[-1].observables[0] == update.observables[0]
    check_updates(updates, circuit, measurements, device.model)


def test_a_bad_piece_takes_nothing(open_device: Open) -> None:
    circuit = echoed_repetition_code(12)
    measurements = circuit.compile_sampler(seed=1).sample(3)
    device = open_device(circuit)
    device.append_measurements(measurements[0, :7], at=(0, 0))
    rest = measurements.ravel()[7:]
    for message, bits, options in [
        ("must be 0 or 1", [*rest, 2], {}),
        ("neither bits nor bytes", [0.5], {}),
        ("a row has 26 bits, which are neither", measurements[:, 1:], {}),
        ("rows are whole shots, but the device is at measurement 7", measurements, {}),
        (
            "is late: it starts at measurement 0 of shot 0, but the device is at measurement 7",
            rest,
            {"at": (0, 0)},
        ),
        ("is early", rest, {"at": (1, 0)}),
        ("sweep bits are late", rest[:2], {"sweep_bits": [1, 0, 0]}),
        ("3 sweep bits, but 2 shots start", rest, {"sweep_bits": [1, 0, 0]}),
        ("sweep bits must be 0 or 1", rest, {"sweep_bits": [2] * 6}),
    ]:
        with pytest.raises(seamgrid.Error, match=message):
            device.append_measurements(bits, **options)
    with pytest.raises(seamgrid.Error, match="can't end after 9 measurements: it needs 27"):
        device.end_shot(rest[:2])
    with pytest.raises(TimeoutError):
        device.read(0.01)
    device.append_measurements(rest, at=(0, 7))
    device.close()
    with pytest.raises(seamgrid.Error, match="closed"):
        device.append_measurements([0])
    check_updates(list(device), circuit, measurements, device.model)


def test_circuits_that_cant_be_converted_are_refused() -> None:
    dem = stim.DetectorErrorModel("error(0.1) D0")
    for message, circuit, options in [
        ("line 3: the detector is random", stim.Circuit("H 0 \n M 0 \n DETECTOR rec[-1]"), {"dem": dem}),
        (r"line 2: rec\[-2\] is before the first", stim.Circuit("M 0 \n DETECTOR rec[-2]"), {"dem": dem}),
        ("no measurements", stim.Circuit(), {}),
        ("doesn't allow endless shots", surface_code(3, 2), {"rounds_per_shot": seamgrid.ENDLESS}),
        ("in a REPEAT block", surface_code(3, 20).flattened(), {"rounds_per_shot": 30}),
        ("in steps of 2, but not 30", two_rounds_a_pass(21), {"rounds_per_shot": 30}),
        ("unrolled", stim.Circuit("REPEAT 999999999999 {\nX 0\n}\nM 0\nDETECTOR rec[-1]"), {"dem": dem}),
    ]:
        with pytest.raises(seamgrid.Error, match=message):
            seamgrid.Device(circuit, **options)


def test_sealed_and_failed_shots_have_no_answer(open_device: Open) -> None:
    circuit = surface_code(3, 200)
    first, second = circuit.compile_sampler(seed=1).sample(2)
    device = open_device(circuit, rounds_per_shot=seamgrid.ENDLESS)
    device.append_measurements(first[:1203])
    with pytest.raises(seamgrid.Error, match="can't end after 1203 measurements"):
        device.end_shot()
    device.seal()
    device.end_shot(second, at=(1, 0))
    device.close()
    updates = list(device)
    (sealed,) = (update for update in updates if update.sealed)
    assert (sealed.shot, sealed.round + sealed.rounds, sealed.completes_shot, sealed.final[0]) == (
        0,
        150,
        False,
        False,
    )
    updates = [update for update in updates if update.shot == 1]
    for update in updates:
        update.shot = 0
    check_updates(updates, circuit, second[None], device.model)

    device = open_device(
        stim.Circuit(
            "E(0.1) X0 X1 \n M 0 1 \n DETECTOR rec[-1] \n DETECTOR rec[-2] \n OBSERVABLE_INCLUDE(0) rec[-1]"
        )
    )
    device.append_measurements([1, 1, 0, 1, 0, 0])
    device.close()
    assert [(each.failed, each.completes_shot, each.final[0]) for each in device] == [
        (False, True, True),
        (True, False, False),
        (False, True, True),
    ]


def test_asyncio_waits_without_blocking(open_device: Open) -> None:
    circuit = surface_code(3, 100)
    measurements = circuit.compile_sampler(seed=1).sample(200)
    device = open_device(circuit)

    def produce() -> None:
        for piece in pieces(measurements, 1, 300):
            device.append_measurements(piece)
        device.close()

    async def consume() -> list[seamgrid.Update]:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(device.read_async(), 0.01)
        asyncio.get_running_loop().call_soon(threading.Thread(target=produce).start)
        return [update async for update in device]

    check_updates(asyncio.run(consume()), circuit, measurements, device.model)


def test_only_a_devices_stream_is_resumed(cluster_file: Path) -> None:
    cluster, name, circuit = seamgrid.Cluster(cluster_file), uuid.uuid4().hex, surface_code(3, 20)
    with cluster.open_producer(name, circuit) as producer:
        producer.append_shots(np.zeros((1, circuit.num_detectors), bool))
    with pytest.raises(seamgrid.Error, match="unread rounds from 0 on aren't a device's"):
        cluster.open_device(name, circuit)

    with cluster.open_device(name := uuid.uuid4().hex, circuit) as device:
        device.append_measurements(np.zeros(80, bool))
    assert device.acknowledged == (0, 80)
    with pytest.raises(seamgrid.Error, match="its shot under way has another circuit"):
        cluster.open_device(name, stim.Circuit(str(circuit).replace("MR 2 9", "MR 2 !9")))
    assert cluster.open_device(name, circuit).position == (0, 80)


def test_the_manuals_example(capsys: pytest.CaptureFixture[str]) -> None:
    exec(blocks("device.md", "python")[0], {})
    assert [line.split()[0] for line in capsys.readouterr().out.splitlines()] == ["0", "1", "2"]
