"""No length that is taken shifts a shot, however the circuit is written. Stim says what the shots are."""

import os
import pickle
import re
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import stim

import seamgrid as sg
from devices.memory_styles import SURFACE, Style, memory
from seamgrid import _core
from seamgrid.circuits import error_model, modular_memory
from seamgrid.device import _IN_PROCESS

STYLES = int(os.environ.get("SEAMGRID_STYLES", 200))
SHORT, LONG = 14, 26  # Passes.
PLAIN = Style(
    checks=("Z0*Z1", "Z1*Z2", "Z2*Z3", "Z3*Z4"),
    means="ancillas",
    start="reset",
    herald="",
    shifts_first=False,
    times_in_a_round=1,
    rounds_in_a_pass=1,
    is_slow=False,
    rounds_before=1,
    rounds_after=0,
    closing="",
    has_perfect_products=False,
    readout="next time",
    has_coordinates=True,
)


def passes_of(circuit: stim.Circuit) -> int:
    (loop,) = (each for each in circuit if isinstance(each, stim.CircuitRepeatBlock))
    return int(loop.repeat_count)


def check_shots(device: sg.Device, circuit: stim.Circuit) -> None:
    bits = circuit.compile_sampler(seed=1).sample(3)
    device.append_measurements(bits.ravel())
    assert tuple(device.position) == (3, 0)
    device.close()
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    ends = [update for update in device if update.completes_shot]
    # Stim's flips are relative to its reference sample, whose observables are 0 in these memories.
    assert np.array_equal([each.observables ^ each.prediction for each in ends], flips)
    assert np.array_equal([each.prediction for each in ends], sg.Decoder(circuit).decode_batch(events))


def verdicts(style: Style) -> Iterator[str]:
    short, long = memory(style, SHORT), memory(style, LONG)
    for keyword, numbers in ("passes", {passes_of(long)}), ("rounds_per_shot", style.counts(LONG)):
        for number in numbers:
            try:
                device = sg.Device(short, **{keyword: number})
            except sg.Error:
                yield f"{keyword} refused"
                continue
            check_shots(device, long)
            assert len(numbers) == 1, "only one of two meanings was taken"
            yield f"{keyword} taken"


def test_no_length_of_a_generated_circuit_shifts_its_shots() -> None:
    found = Counter[str]()
    for style in map(Style.drawn, range(STYLES)):
        try:
            found.update(verdicts(style))
        except AssertionError as error:
            raise AssertionError(style) from error
    print(found)
    assert found["passes taken"] > 0.9 * STYLES
    assert min(found["rounds_per_shot taken"], found["rounds_per_shot refused"]) > 0.1 * STYLES


def usual_memories(rounds: int) -> Iterator[stim.Circuit]:
    codes = [f"surface_code:{kind}rotated_memory_{basis}" for kind in ("", "un") for basis in "xz"]
    for code, distance in product(["repetition_code:memory", *codes], (2, 3)):
        yield stim.Circuit.generated(
            code, distance=distance, rounds=rounds, after_clifford_depolarization=0.01
        )
    for seam, distance in product(("direct", "teleported"), (2, 3)):
        yield modular_memory(distance=distance, rounds=rounds, p_bulk=0.001, seam=seam)


@pytest.mark.parametrize(("own", "wanted"), [(1, 1), (2, 2), (3, 3), (12, 12), (12, 30), (30, 12)])
def test_stims_memories_and_the_built_in_one_take_a_bare_length(
    cluster_file: Path, own: int, wanted: int
) -> None:
    client = sg.Cluster(cluster_file)
    for given, meant in zip(usual_memories(own), usual_memories(wanted), strict=True):
        check_shots(sg.Device(given, rounds_per_shot=wanted), meant)
        for source in given, given.flattened(), sg.Model.from_stim_circuit(given).with_window(core=0):
            with client.open_producer(uuid.uuid4().hex, source, rounds_per_shot=wanted) as producer:
                assert producer.model.first_detector(wanted, rounds_per_shot=wanted) == meant.num_detectors


def test_no_length_of_a_producer_shifts_its_shots(cluster_file: Path) -> None:
    client, taken = sg.Cluster(cluster_file), Counter[str]()
    for style in map(Style.drawn, range(STYLES // 4)):
        short, long = memory(style, SHORT), memory(style, LONG)
        rounds = {"rounds_per_shot": min(style.counts(LONG))}
        calls = {"passes": (short, {"passes": passes_of(long)}), "loop": (short, rounds)}
        calls["flat"] = short.flattened(), rounds
        calls["dem"] = error_model(short), rounds
        calls["model"] = sg.Model.from_stim_circuit(short), rounds
        for kind, (source, length) in calls.items():
            name, producer = uuid.uuid4().hex, None
            with suppress(sg.Error):
                producer = client.open_producer(name, source, **length)
            if producer is None:
                continue
            with producer:
                producer.append(long.compile_detector_sampler(seed=1).sample(3).ravel())
                assert (producer.position.shot, producer.position.round) == (3, 0), (kind, style)
            client.delete_stream(name)
            taken[kind] += 1
    print(taken)
    assert taken.keys() == {"passes", "loop", "flat", "model"}


@pytest.mark.parametrize(
    "oddity",
    [
        {"closing": "perfect round"},
        {"readout": "no detectors"},
        {"readout": "no detectors", "checks": tuple(SURFACE)},
        {"means": "no resets"},
    ],
    ids=str,
)
def test_without_its_circuit_an_odd_memory_takes_only_the_models_rounds(
    cluster_file: Path, oddity: dict[str, Any]
) -> None:
    style, client = replace(PLAIN, **oddity), sg.Cluster(cluster_file)
    short, long = memory(style, SHORT), memory(style, LONG)
    stated, own = min(style.counts(LONG)), int(sg.Model.from_stim_circuit(long).rounds)
    assert stated != own
    for source in error_model(short), sg.Model.from_stim_circuit(short):
        with pytest.raises(sg.Error, match="could count either.*ModelRounds"):
            client.open_producer(uuid.uuid4().hex, source, rounds_per_shot=stated)
        with client.open_producer(uuid.uuid4().hex, source, rounds_per_shot=sg.ModelRounds(own)) as producer:
            producer.append(long.compile_detector_sampler(seed=1).sample(3).ravel())
            assert (producer.position.shot, producer.position.round) == (3, 0)


def test_no_model_without_its_circuit_takes_a_bare_length(cluster_file: Path) -> None:
    """Some memories with a perfect round have the model of a plain one."""
    short, client = memory(PLAIN, SHORT), sg.Cluster(cluster_file)
    for source in error_model(short), pickle.loads(pickle.dumps(sg.Model.from_stim_circuit(short))):
        with pytest.raises(sg.Error, match="only its circuit.*ModelRounds"):
            client.open_producer(uuid.uuid4().hex, source, rounds_per_shot=40)


@pytest.mark.parametrize("closing", ["", "perfect round"])
def test_a_circuit_without_noise_takes_only_passes(closing: str) -> None:
    short, long = (memory(replace(PLAIN, closing=closing), passes) for passes in (SHORT, LONG))

    def device_of(**length: int) -> sg.Device:
        return sg.Device(short.without_noise(), dem=error_model(short), **length)

    check_shots(device_of(passes=passes_of(long)), long)
    with pytest.raises(sg.Error, match="could count either"):
        device_of(rounds_per_shot=40)


@pytest.mark.parametrize("compile_", [error_model, sg.Model.from_stim_circuit])
def test_a_circuit_with_other_noise_hides_no_perfect_round(compile_: Any, cluster_file: Path) -> None:
    style, client, name = replace(PLAIN, closing="perfect round"), sg.Cluster(cluster_file), uuid.uuid4().hex
    short, long = memory(style, SHORT), memory(style, LONG)
    circuit, dem = stim.Circuit("X_ERROR(0.01) 0") + short.without_noise(), compile_(short)
    for rounds in style.counts(LONG):
        with pytest.raises(sg.Error, match="could count either"):
            sg.Device(circuit, dem=dem, rounds_per_shot=rounds)
    with client.open_device(name, circuit, dem=dem, passes=passes_of(long)) as device:
        device.append_measurements(long.compile_sampler(seed=1).sample(1)[0])
    stored = int(sg.Model.from_stim_circuit(long).rounds)
    with client.open_device(name, circuit, dem=dem, rounds_per_shot=stored) as device:
        assert tuple(device.position) == (1, 0)


def test_an_error_model_with_other_chances_takes_a_bare_length() -> None:
    given, calibrated = (modular_memory(distance=3, rounds=9, p_bulk=chance) for chance in (0.001, 0.002))
    meant = modular_memory(distance=3, rounds=30, p_bulk=0.002)
    for dem in error_model(calibrated), sg.Model.from_stim_circuit(calibrated):
        check_shots(sg.Device(given, dem=dem, rounds_per_shot=30), meant)


def cpp_takes(circuit: stim.Circuit, source: stim.Circuit, rounds: int) -> bool:
    """Whether a C++ `Device` takes the bare number, with a model that was compiled from `source`."""
    model = sg.Model.from_stim_circuit(source)._compiled
    try:
        options = _IN_PROCESS.options(None)
        _core.Device(str(circuit), model, options, _core.ShotLength(rounds), None, keeps_windows=False)
    except sg.Error:
        return False
    return True


def other_noises(circuit: stim.Circuit) -> Iterator[stim.Circuit]:
    yield stim.Circuit("X_ERROR(0.01) 0") + circuit.without_noise()
    for dropped in "DEPOLARIZE1", "X_ERROR|DEPOLARIZE1|DEPOLARIZE2", "X_ERROR|HERALDED_ERASE":
        yield stim.Circuit(re.sub(rf"({dropped})\([^)]*\)", r"\1(0)", str(circuit)))


def test_cpp_takes_a_bare_length_beside_other_noise_only_if_the_models_own_circuit_does() -> None:
    found = Counter[str]()
    for style in map(Style.drawn, range(STYLES)):
        short = memory(style, SHORT)
        for rounds in style.counts(LONG):
            is_clear = True
            try:
                sg.Device(short, rounds_per_shot=rounds)
            except sg.Error:
                is_clear = False
            assert cpp_takes(short, short, rounds) == is_clear, style
            for circuit in other_noises(short):
                is_taken = cpp_takes(circuit, short, rounds)
                assert is_clear or not is_taken, style
                found[f"clear {is_clear}, taken {is_taken}"] += 1
    print(found)
    assert found["clear True, taken True"]


@pytest.mark.parametrize(("own", "wanted"), [(1, 1), (3, 3), (12, 30)])
def test_cpp_takes_a_bare_length_for_the_usual_memories(own: int, wanted: int) -> None:
    for circuit in usual_memories(own):
        assert cpp_takes(circuit, circuit, wanted), circuit
