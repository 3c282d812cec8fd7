"""Soft input and new noise are refused where they would give a wrong answer, and nowhere else."""

import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

from harness import release
from seamgrid import ENDLESS, Cluster, Decoder, Device, Error, Program
from soft_readout import noisy_memory


def repetition_code(distance: int, rounds: int, readout: float) -> stim.Circuit:
    return stim.Circuit.generated(
        "repetition_code:memory",
        distance=distance,
        rounds=rounds,
        before_round_data_depolarization=0.01,
        before_measure_flip_probability=readout,
    )


def test_a_chance_for_a_result_without_an_edge_is_refused_and_takes_nothing() -> None:
    circuit = repetition_code(5, 10, 0)
    bits, chances = np.zeros((2, 45), bool), np.zeros((2, 45))
    chances[1, 13] = 0.5
    with pytest.raises(Error, match=r"row 1: measurement 13 .* no edge"):
        Decoder(circuit).decode_batch(np.zeros((2, 44), bool), measurement_flip_probabilities=chances)
    device = Device(circuit, soft_readout=True)
    device.append_measurements(bits[0, :6], flip_probabilities=chances[0, :6])
    with pytest.raises(Error, match=r"measurement 13 .* no edge"):  # Though its round isn't whole.
        device.append_measurements(bits.ravel()[6:59], flip_probabilities=chances.ravel()[6:59])
    assert device.position == (0, 6)
    device.append_measurements(bits.ravel()[6:], flip_probabilities=np.full(84, 1e-12))
    device.close()
    assert sum(update.completes_shot for update in device) == 2


@pytest.mark.parametrize("rounds", [10, 11, 37])
def test_an_endless_shot_with_perfect_checks_takes_chances_for_its_data(rounds: int) -> None:
    circuit = stim.Circuit(str(repetition_code(5, 10, 0)).replace("\nM ", "\nM(0.01) "))
    device = Device(circuit, soft_readout=True, rounds_per_shot=ENDLESS)
    for chance in [0] * 4 * rounds + [0.3] * 5:
        device.append_measurements([0], flip_probabilities=[chance])
    device.end_shot()
    with pytest.raises(Error, match="measurement 0 "):
        device.append_measurements([0] * 40, flip_probabilities=[0.3] * 40)
    device.close()
    assert sum(update.completes_shot for update in device) == 1


def test_results_that_cant_mislead_take_any_chance() -> None:
    """They are padding, a herald, and one that is in no detector."""
    circuit = stim.Circuit("""
        MPAD 0 \n M 5 \n HERALDED_ERASE(0.01) 0 \n DETECTOR rec[-1]
        X_ERROR(0.01) 0 1 2 \n M(0.01) 0 1 2
        DETECTOR rec[-3] rec[-2] rec[-6] \n DETECTOR rec[-2] rec[-1] \n DETECTOR rec[-6]
        OBSERVABLE_INCLUDE(0) rec[-1]""")
    events, decoder = circuit.compile_detector_sampler(seed=1).sample(1000), Decoder(circuit)
    soft = decoder.decode_batch(events, measurement_flip_probabilities=np.full((1000, 6), 0.01))
    assert np.array_equal(soft, decoder.decode_batch(events))


def leaky_shot(rounds: int, leaked: slice | np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Of distance 9. Three data errors come just as the middle check leaks, and only its end tells which."""
    is_leaked = np.zeros(rounds, bool)
    is_leaked[leaked] = True
    results, data = np.zeros((rounds, 8), bool), np.isin(np.arange(9), [2, 3, 4])
    results[is_leaked.argmax() :] = data[:-1] ^ data[1:]
    results[is_leaked, 4] = np.random.default_rng(1).random(is_leaked.sum()) < 0.5
    chances = np.full((rounds, 8), 0.003)
    chances[is_leaked, 4] = 0.5
    return np.append(results, data), np.append(chances, [0.003] * 9)


def flips_wrongly(rounds: int, leaked: slice | np.ndarray, **options: int) -> bool:
    bits, chances = leaky_shot(rounds, leaked)
    device = Device(
        repetition_code(9, 20, 0.003), soft_readout=True, **{"rounds_per_shot": ENDLESS} | options
    )
    device.end_shot(bits, flip_probabilities=chances)
    device.close()
    return bool(list(device)[-1].observables[0])


@pytest.mark.parametrize(
    "leaked",
    [
        slice(900, 4000),
        slice(900, 1400),
        slice(500, 1100),
        np.flatnonzero(np.arange(4000) % 100)[900:],
    ],
    ids=["both buffers", "the later buffer", "the earlier buffer", "with breaks"],
)
def test_a_leak_that_outlasts_a_buffer_is_refused_unless_that_was_chosen(leaked: slice | np.ndarray) -> None:
    with pytest.raises(Error, match="leaked for over 256 rounds"):
        flips_wrongly(5000, leaked)
    assert not flips_wrongly(5000, leaked, rounds_per_shot=5000)
    with pytest.warns(UserWarning, match="leaked"):
        assert not flips_wrongly(5000, leaked, buffer=3200)
    with pytest.warns(UserWarning, match="leaked"):
        flips_wrongly(5000, leaked, buffer=300)


@pytest.mark.parametrize(("least", "most"), [(0.45, 0.45), (0.4, 0.5), (0.35, 0.5)])
def test_a_long_leak_is_refused_though_its_chances_are_below_a_half(least: float, most: float) -> None:
    bits, chances = leaky_shot(5000, slice(900, 4000))
    chances[chances == 0.5] = np.random.default_rng(1).uniform(least, most, 3100)
    device = Device(repetition_code(9, 20, 0.003), soft_readout=True, rounds_per_shot=ENDLESS)
    with pytest.raises(Error, match="leaked for over 256 rounds"):
        device.end_shot(bits, flip_probabilities=chances)


def test_a_leak_that_the_windows_outlast_is_taken() -> None:
    for first in range(600, 1200, 13):
        assert not flips_wrongly(2500, slice(first, first + 256))
    assert not flips_wrongly(2500, slice(50, 850))  # It is within one window's core.
    assert not flips_wrongly(1150, slice(50, 1100))  # The shot ends within its first window.


def test_every_longer_leak_is_refused_or_decoded_rightly() -> None:
    refused = 0
    for first in range(300, 1500, 17):
        try:
            assert not flips_wrongly(3000, slice(first, first + 400), core=40)
        except Error:
            refused += 1
    assert 0 < refused < 71


def test_decode_batch_refuses_a_leak_that_outlasts_its_windows() -> None:
    circuit, (bits, chances) = repetition_code(9, 40_000, 0.003), leaky_shot(40_000, slice(9000, 20_000))
    events = circuit.compile_m2d_converter().convert(measurements=bits[None], append_observables=False)
    with pytest.raises(Error, match="leaked for over 256 rounds"):
        Decoder(circuit).decode_batch(events, measurement_flip_probabilities=chances[None])


def test_a_device_that_is_reopened_in_a_leak_still_refuses_it(cluster_file: Path) -> None:
    client, name = Cluster(cluster_file), uuid.uuid4().hex
    circuit, (bits, chances) = repetition_code(9, 20, 0.003), leaky_shot(2000, slice(500, 1900))

    def append_until(end: int) -> None:
        with client.open_device(name, circuit, soft_readout=True, rounds_per_shot=ENDLESS) as device:
            piece = slice(device.position.measurement, end)
            device.append_measurements(bits[piece], flip_probabilities=chances[piece])

    with pytest.raises(Error, match="leaked for over 256 rounds"):
        list(map(append_until, range(0, bits.size, 8 * 200)))
    device = client.open_device(name, circuit, soft_readout=True, rounds_per_shot=ENDLESS)
    device.close()
    assert list(device)[-1].sealed


# No error of this model flips what a wrong second result does.
HIDDEN_CHOICE = "X_ERROR(0.01) 0 \n M 0 1 \n DETECTOR rec[-1] rec[-2] \n OBSERVABLE_INCLUDE(0) rec[-1]"


@pytest.mark.parametrize("readout", [0.02, 0])
def test_a_plain_consumer_is_refused_where_chances_choose_observables(
    cluster_file: Path, readout: float
) -> None:
    circuit = noisy_memory(2, 0.001, readout, 4)
    if readout == 0:
        circuit = stim.Circuit(HIDDEN_CHOICE)
    client, name, erased = (
        Cluster(cluster_file),
        uuid.uuid4().hex,
        np.eye(circuit.num_measurements, dtype=bool),
    )
    bits = circuit.without_noise().compile_sampler(seed=1).sample(len(erased)) ^ erased
    device = client.open_device(name, circuit, soft_readout=True)
    device.append_measurements(bits, flip_probabilities=np.where(erased, 0.5, 1e-6))
    device.close()
    with pytest.raises(Error, match="open_device"):
        client.open_consumer(name)
    assert [update.observables[0] for update in device if update.completes_shot] == [False] * len(erased)


OLD_SOFT_DEVICE = """
import sys, seamgrid, stim
device = seamgrid.Cluster(sys.argv[1]).open_device(sys.argv[2], stim.Circuit(sys.argv[3]), soft_readout=True)
for erased in map(int, sys.stdin):
    bits = [[k == erased for k in range(2)]]
    device.append_measurements(bits, flip_probabilities=[[0.5 if bit else 1e-6 for bit in bits[0]]])
    device.flush()
    print(flush=True)
"""


@pytest.mark.parametrize("opens_first", [False, True])
def test_a_plain_consumer_stops_where_the_chances_of_c5f07634_chose_observables(
    cluster_file: Path, opens_first: bool
) -> None:
    """That release's cursor doesn't tell of choices, and its device may make the first at any time."""
    client, name = Cluster(cluster_file), uuid.uuid4().hex
    command = [
        release("c5f07634") / ".venv/bin/python",
        "-c",
        OLD_SOFT_DEVICE,
        cluster_file,
        name,
        HIDDEN_CHOICE,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as device:

        def append_shot(erased: int) -> None:
            assert device.stdout
            print(erased, file=device.stdin, flush=True)
            assert device.stdout.readline() == "\n"

        append_shot(erased=0)
        if not opens_first:
            append_shot(erased=1)
        consumer = client.open_consumer(name)
        if opens_first:
            assert not consumer.read(120).observables[0]
            append_shot(erased=1)

        def read_on() -> None:
            for correction in consumer:
                assert correction.observables[0] == (correction.shot == 1)
                assert correction.shot == 0

        for _ in range(2):
            with pytest.raises(Error, match="open_device"):
                read_on()


def test_a_plain_consumer_predicts_other_soft_streams_as_their_devices_do(cluster_file: Path) -> None:
    circuit, client, name = noisy_memory(3, 0.01, 0.02, 4), Cluster(cluster_file), uuid.uuid4().hex
    bits = circuit.compile_sampler(seed=1).sample(200)
    chances = np.random.default_rng(1).random(bits.shape) / 4
    local = Device(circuit, soft_readout=True)
    for device in local, client.open_device(name, circuit, soft_readout=True):
        device.append_measurements(bits, flip_probabilities=chances)
        device.close()
    read = [each.observables[0] for each in client.open_consumer(name) if each.completes_shot]
    assert read == [update.prediction[0] for update in local if update.completes_shot]


def blocks_of(chance: float) -> dict[str, stim.Circuit]:
    """One check of the block "idle" is flipped with this chance."""
    code = repetition_code(3, 20, 0.01)
    at = next(k for k, step in enumerate(code) if step.name == "REPEAT")
    cycle = code[at].body_copy()
    idle = stim.Circuit(str(cycle).replace("MR ", f"X_ERROR({chance}) 1 \n MR "))
    return {"start": code[:at] + cycle, "idle": idle * 10, "end": code[at + 1 :]}


def well_and_dead() -> tuple[Program, Program]:
    well = Program(blocks_of(0.001), after={"start": ["idle"], "idle": ["idle", "end"]})
    return well, well.with_noise(blocks_of(0.5))


@pytest.mark.parametrize("heals", [False, True])
def test_new_noise_kills_or_heals_no_check_that_the_shot_has_had(heals: bool) -> None:
    well, dead = well_and_dead()
    first, second = (dead, well) if heals else (well, dead)
    run = well.open()
    run.set_noise(second)
    run.append("start", [0] * 4)
    run.set_noise(first)  # The shot hasn't had that block yet.
    run.append("idle", [0] * 20)
    with pytest.raises(Error, match='"idle" within a shot'):
        run.set_noise(second)
    run.set_noise(first.with_noise(blocks_of(0.5 if heals else 0.02)))
    run.append("end", [0] * 3)
    run.set_noise(second)
    run.close()
    assert list(run)[-1].completes_shot


def test_a_run_that_is_reopened_with_other_dead_checks_takes_no_block(cluster_file: Path) -> None:
    (well, dead), client, name = well_and_dead(), Cluster(cluster_file), uuid.uuid4().hex
    with client.open_program(name, dead) as run:
        run.append("start", [0] * 4)
        run.append("idle", [0] * 20)
    run = client.open_program(name, well)
    with pytest.raises(Error, match='"idle" within a shot'):
        run.append("end", [0] * 3)
    run.set_noise(dead)
    run.append("end", [0] * 3)
    run.close()
    assert list(run)[-1].completes_shot


@pytest.mark.parametrize("ending", ["seal", "close"])
def test_a_run_that_is_reopened_with_other_dead_checks_seals_with_no_such_noise(
    cluster_file: Path, ending: str
) -> None:
    """The rounds that a seal gives would choose the noise of the shot's whole last window."""
    (well, dead), client, name = well_and_dead(), Cluster(cluster_file), uuid.uuid4().hex
    with client.open_program(name, dead) as run:
        run.append("start", [0] * 4)
        run.append("idle", [0] * 20)
    run = client.open_program(name, well)
    with pytest.raises(Error, match='"idle" within a shot'):
        getattr(run, ending)()
    assert run.position == (0, 2)
    run.set_noise(dead)
    run.close()
    assert sum(update.rounds for update in run) == 12
