"""Each shot's own chances of wrong readout, in `decode_batch` and in devices."""

import pickle
from collections.abc import Callable

import numpy as np
import pytest
import stim

import seamgrid
from device_circuits import pieces, raw_observables
from floquet import floquet
from harness import Cluster
from seamgrid import Decoder, Device
from seamgrid.circuits import error_model
from soft_readout import GaussianShots, noisy_memory
from variants import with_erasure

READOUT = 0.02


def unreset_repetition_code(rounds: int) -> stim.Circuit:
    """A wrong result flips detectors two rounds apart. The flip before it is no readout error."""
    cycle = f"X_ERROR(0.04) 0 2 4 \n CX 0 1 2 3 2 1 4 3 \n X_ERROR(0.03) 1 3 \n M({READOUT}) 1 3"
    return stim.Circuit(f"""
        {cycle} \n DETECTOR rec[-2] \n DETECTOR rec[-1]
        {cycle} \n DETECTOR rec[-2] \n DETECTOR rec[-1]
        REPEAT {rounds - 2} {{
            {cycle} \n DETECTOR rec[-2] rec[-6] \n DETECTOR rec[-1] rec[-5]
        }}
        M({READOUT}) 0 2 4
        DETECTOR rec[-3] rec[-2] rec[-5] rec[-7] \n DETECTOR rec[-2] rec[-1] rec[-4] rec[-6]
        OBSERVABLE_INCLUDE(0) rec[-1]""")


def late_detectors(rounds: int) -> stim.Circuit:
    """Each is declared a round late, so a round reads the chances of an earlier one's measurements."""
    cycle = f"X_ERROR(0.05) 0 1 2 \n MZZ({READOUT}) 0 1 1 2"
    return stim.Circuit(f"""
        {cycle} \n {cycle} \n DETECTOR(0, 0) rec[-4] \n DETECTOR(1, 0) rec[-3]
        REPEAT {rounds - 2} {{
            {cycle} \n SHIFT_COORDS(0, 1) \n DETECTOR(0, 0) rec[-4] rec[-6] \n DETECTOR(1, 0) rec[-3] rec[-5]
        }}
        M({READOUT}) 0 1 2
        DETECTOR(0, 1) rec[-5] rec[-7] \n DETECTOR(1, 1) rec[-4] rec[-6]
        DETECTOR(0, 2) rec[-3] rec[-2] rec[-5] \n DETECTOR(1, 2) rec[-2] rec[-1] rec[-4]
        OBSERVABLE_INCLUDE(0) rec[-1]""")


#: Every measurement of these is wrong with probability READOUT.
CIRCUITS: dict[str, Callable[[int], stim.Circuit]] = {
    "surface": lambda rounds: noisy_memory(3, 0.01, READOUT, rounds),
    "unreset": unreset_repetition_code,
    "late": late_detectors,
    "flattened": lambda rounds: noisy_memory(3, 0.01, READOUT, rounds).flattened(),
    "floquet": lambda rounds: floquet(6, 2, READOUT, 2),
}


@pytest.mark.parametrize("rule", ["plain", "correlated", "accurate"])
@pytest.mark.parametrize("name", [*CIRCUITS, "erasure"])
def test_the_circuits_own_probabilities_change_no_edge(name: str, rule: str) -> None:
    circuit = CIRCUITS[name](200) if name in CIRCUITS else with_erasure(noisy_memory(3, 0.005, READOUT), 0.03)
    events = circuit.compile_detector_sampler(seed=1).sample(200)
    own, decoder = np.full((200, circuit.num_measurements), READOUT), Decoder(circuit, rule=rule)
    assert np.array_equal(
        decoder.decode_batch(events, measurement_flip_probabilities=own), decoder.decode_batch(events)
    )
    for shot in events[:20]:
        soft = decoder.decode_to_edges_array(shot, measurement_flip_probabilities=own[0])
        assert np.array_equal(soft, decoder.decode_to_edges_array(shot))


def test_gaussian_readout_beside_pymatching_rebuilt_for_each_shot() -> None:
    shots = GaussianShots(5, 0.005, 0.08, 3000, seed=1)
    decoder = Decoder.from_stim_circuit(shots.circuit)
    predictions = decoder.decode_batch(shots.events, measurement_flip_probabilities=shots.chances)
    theirs = shots.errors(shots.by_pymatching())
    assert theirs > 80
    assert shots.errors(predictions) < min(
        1.1 * theirs, 0.6 * shots.errors(decoder.decode_batch(shots.events))
    )
    packed = pickle.loads(pickle.dumps(decoder)).decode_batch(
        np.packbits(shots.events, axis=1, bitorder="little"),
        bit_packed_shots=True,
        bit_packed_predictions=True,
        measurement_flip_probabilities=np.asfortranarray(shots.chances, np.float32),
    )
    assert np.array_equal(packed, predictions)


def test_erased_results_cost_nothing_and_sure_ones_much() -> None:
    checks = "".join(f"DETECTOR rec[-{k}] rec[-{k + 1}]\n" for k in range(1, 5))
    decoder = Decoder(stim.Circuit(f"M(0.01) 4 3 2 1 0\n{checks}OBSERVABLE_INCLUDE(0) rec[-1]"))
    chances = [[0.01] * 5, [0.01, 0.5, 0.5, 0.5, 0.5], [0, 0.1, 0.1, 0.1, 0.1], [-0.0, 0.1, 0.1, 0.1, 0.1]]
    # The first result alone is wrong, or all the others are.
    predictions = decoder.decode_batch([[0, 0, 0, 1]] * 4, measurement_flip_probabilities=chances)
    assert predictions.ravel().tolist() == [0, 1, 1, 1]


class Record:
    def __init__(self, circuit: stim.Circuit, shots: int) -> None:
        self.circuit, self.bits = circuit, circuit.compile_sampler(seed=1).sample(shots)
        self.chances = 0.5 * np.random.default_rng(1).random(self.bits.shape) ** 6

    def send(self, device: Device, shot: int, end: int) -> None:
        for places in pieces(np.arange(device.position.measurement, end), shot, 37):
            device.append_measurements(self.bits[shot, places], flip_probabilities=self.chances[shot, places])

    def check(self, updates: list[seamgrid.Update]) -> None:
        events = self.circuit.compile_m2d_converter().convert(
            measurements=self.bits, append_observables=False
        )
        decoder, differs = Decoder(self.circuit), False
        for shot, (row, chances) in enumerate(zip(events, self.chances, strict=True)):
            edges = sorted(
                edge for update in updates if update.shot == shot for edge in update.edges.tolist()
            )
            assert (
                edges == decoder.decode_to_edges_array(row, measurement_flip_probabilities=chances).tolist()
            )
            differs |= edges != decoder.decode_to_edges_array(row).tolist()
        assert differs
        predictions = decoder.decode_batch(events, measurement_flip_probabilities=self.chances)
        answers = [update.observables for update in updates if update.completes_shot]
        assert np.array_equal(answers, raw_observables(self.circuit, self.bits) ^ predictions)


@pytest.mark.parametrize(
    ("name", "endless"),
    [*((name, False) for name in CIRCUITS), ("surface", True), ("late", True), ("unreset", True)],
)
def test_a_device_gives_decode_batchs_edges(name: str, endless: bool) -> None:
    record = Record(CIRCUITS[name](300), 6)
    device = Device(
        CIRCUITS[name](30 if endless else 300),
        soft_readout=True,
        rounds_per_shot=seamgrid.ENDLESS if endless else None,
    )
    for shot in range(6):
        record.send(device, shot, record.bits.shape[1])
        device.end_shot()
    device.close()
    record.check(list(device))


@pytest.mark.parametrize("name", ["surface", "late"])
def test_a_stream_does_through_the_loss_of_a_node_and_of_its_devices(cluster: Cluster, name: str) -> None:
    record, client = Record(CIRCUITS[name](300), 4), seamgrid.Cluster(cluster.file)
    width = record.bits.shape[1]
    for shot in range(4):
        for eighth in range(1, 9):
            device = client.open_device("q", record.circuit, soft_readout=True)  # It fences off the last.
            assert (device.position.measurement == 0) == (eighth == 1)
            record.send(device, shot, width * eighth // 8)
            if (shot, eighth) == (1, 4):
                cluster.kill(1)
            device.flush()
    device.close()
    record.check(list(device))


def test_bad_probabilities_are_refused_and_take_nothing() -> None:
    record = Record(CIRCUITS["surface"](30), 2)
    circuit, bits, good = record.circuit, record.bits, record.chances
    decoder, device = Decoder(circuit), Device(circuit, soft_readout=True)
    events = np.zeros((2, circuit.num_detectors), bool)
    for place, value in enumerate([np.nan, -0.1, 0.51, np.inf], start=-2):
        bad = good.copy()
        bad[1, place] = value
        with pytest.raises(seamgrid.Error, match=f"row 1: flip probability {place % good.shape[1]} is"):
            decoder.decode_batch(events, measurement_flip_probabilities=bad)
        with pytest.raises(seamgrid.Error, match="must be from 0 to"):
            device.append_measurements(bits, flip_probabilities=bad)
    for bad in (good[:1], good[:, 1:], good[0], good > 0.1, good.astype(str)):
        with pytest.raises(seamgrid.Error, match="the flip probabilities"):
            decoder.decode_batch(events, measurement_flip_probabilities=bad)
        with pytest.raises(seamgrid.Error, match="the flip probabilities"):
            device.append_measurements(bits, flip_probabilities=bad)
    with pytest.raises(seamgrid.Error, match="need as many flip probabilities"):
        device.append_measurements(bits)
    with pytest.raises(seamgrid.Error, match="opened for soft readout"):
        Device(circuit).append_measurements(bits, flip_probabilities=good)
    edited = Decoder(circuit)
    edited.add_edge(0, 100)
    for other, cause in [
        (Decoder(error_model(circuit)), "stim.Circuit"),
        (edited, "edited"),
        (Decoder(circuit, rule="ensemble"), "accurate"),
    ]:
        with pytest.raises(seamgrid.Error, match=cause):
            other.decode_batch(events, measurement_flip_probabilities=good)
    device.append_measurements(bits, flip_probabilities=good)
    device.close()
    record.check(list(device))
