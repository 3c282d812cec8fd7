"""Of errors with the same detectors, an edge has the observables of the one that is likelier just then."""

import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

from seamgrid import Cluster, Decoder
from soft_readout import noisy_memory
from test_soft_circuits import with_readout

BASES = {
    "distance 2": noisy_memory(2, 0.001, 0, 4),
    "colour code": stim.Circuit.generated(
        "color_code:memory_xyz", distance=3, rounds=4, after_clifford_depolarization=0.001
    ),
}


@pytest.mark.parametrize(("code", "mean"), [("distance 2", 0.02), ("distance 2", 0), ("colour code", 0.02)])
def test_soft_input_is_as_accurate_as_a_decoder_of_its_probabilities(code: str, mean: float) -> None:
    base, draw = BASES[code], np.random.default_rng(1)
    own = np.full((4000, base.num_measurements), mean)
    decoder = Decoder(with_readout(base, own[0]))
    soft = built = hard = 0
    for seed in range(16):
        chances = np.where(draw.random(base.num_measurements) < 0.07, 0.3, 0.001)
        true = with_readout(base, chances)
        events, flips = true.compile_detector_sampler(seed=seed).sample(4000, separate_observables=True)
        soft += (
            decoder.decode_batch(events, measurement_flip_probabilities=0 * own + chances) != flips
        ).sum()
        built += (Decoder(true).decode_batch(events) != flips).sum()
        usual = decoder.decode_batch(events)
        hard += (usual != flips).sum()
        assert np.array_equal(decoder.decode_batch(events, measurement_flip_probabilities=own), usual)
    assert 100 < soft < min(1.1 * built, hard), (soft, built, hard)


def test_a_soft_device_that_is_reopened_corrects_any_erased_result(cluster_file: Path) -> None:
    circuit, client, name = noisy_memory(2, 0.001, 0.02, 40), Cluster(cluster_file), uuid.uuid4().hex
    erased = np.eye(circuit.num_measurements, dtype=bool)
    bits = (circuit.without_noise().compile_sampler(seed=1).sample(len(erased)) ^ erased).ravel()
    for end in [*range(999, bits.size, 2999), bits.size]:
        with client.open_device(name, circuit, soft_readout=True) as device:
            piece = slice(device.position.shot * len(erased) + device.position.measurement, end)
            device.append_measurements(
                bits[piece], flip_probabilities=np.where(erased, 0.5, 1e-6).ravel()[piece]
            )
    device = client.open_device(name, circuit, soft_readout=True)
    device.close()
    assert [update.observables[0] for update in device if update.completes_shot] == [False] * len(erased)
