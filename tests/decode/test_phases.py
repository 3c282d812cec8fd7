"""Windows for circuits with phases or many observables, and streams that earlier releases stored."""

from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from decode.test_model_rules import unfold
from harness import TESTS
from phased_circuits import CHANGED, ODD, UNCHANGED, noisy_start, patches, two_loops

TIMEOUT = 120
STORED = TESTS / "stored"


def stored(file: str, name: str) -> tuple[stim.DetectorErrorModel, sg.Model]:
    arrays, model = np.load(STORED / file), sg.Model.__new__(sg.Model)
    model.__setstate__(arrays[f"{name}.model"].tobytes())
    return stim.DetectorErrorModel(arrays[f"{name}.dem"].tobytes().decode()), model


def test_windows_do_not_depend_on_how_observables_are_numbered() -> None:
    first, last = (sg.Model.from_detector_error_model(patches(40, noisy)) for noisy in (0, 39))
    assert (last.core, last.buffer) == (first.core, first.buffer)


def test_a_shorter_core_keeps_the_accuracy_in_a_noisier_phase() -> None:
    dem = noisy_start()
    events, flips, _ = dem.compile_sampler(seed=1).sample(10_000)
    model = sg.Model.from_detector_error_model(dem)
    whole, short = (
        (sg.Decoder(model.with_window(core=core)).decode_batch(events) != flips).sum() for core in (0, 10)
    )
    assert short <= 1.03 * whole + whole**0.5


@pytest.mark.parametrize("passes", [(40, 60), (60, 40), (50, 50), (50, 51), (51, 50), (20, 300), (300, 20)])
def test_two_loops_compile_as_their_unrolled_text(passes: tuple[int, int]) -> None:
    dem = two_loops(*passes)
    looped, unrolled = (sg.Model.from_detector_error_model(each) for each in (dem, dem.flattened()))
    assert repr(looped) == repr(unrolled)
    assert looped.__getstate__() == unrolled.__getstate__()


@pytest.mark.parametrize("name", UNCHANGED)
def test_other_models_keep_their_bytes(name: str) -> None:
    dem, old = stored("models-v2/models.npz", name)
    model = sg.Model.from_detector_error_model(dem).with_window(core=UNCHANGED[name][1])
    assert model.__getstate__() == old.__getstate__()


@pytest.mark.parametrize("name", [*CHANGED, "phases"])
def test_a_stored_stream_resumes_with_its_own_model(cluster_file: Path, name: str) -> None:
    dem, old = stored("models-v2/models.npz" if name in CHANGED else "models-v1/phases.npz", name)
    core = CHANGED[name][1] if name in CHANGED else None
    assert sg.Model.from_detector_error_model(dem).with_window(core=core).__getstate__() != old.__getstate__()
    client, stream = sg.Cluster(cluster_file), "stored-" + name.replace(" ", "-")
    shots = dem.compile_sampler(seed=1).sample(20)[0]
    with client.open_producer(stream, old) as first:
        first.append(shots.ravel()[: shots.shape[1] * 11 // 2])
        position = first.position

    other = stim.DetectorErrorModel(str(dem).replace("error(0.0", "error(0.1"))
    with pytest.raises(sg.Error, match="another model"):
        client.open_producer(stream, other, core=core)

    resumed = client.open_producer(stream, dem, core=core)
    assert (resumed.position, resumed.model.__getstate__()) == (position, old.__getstate__())
    resumed.append_shots(shots[position.shot :])
    resumed.close(TIMEOUT)
    consumer, decoder = client.open_consumer(stream), sg.Decoder(old)
    edges = np.concatenate([part.edges for part in iter(lambda: consumer.read(TIMEOUT), None)])
    wanted = np.concatenate([decoder.decode_to_edges_array(shot) for shot in shots])
    assert sorted(edges.tolist()) == sorted(wanted.tolist())
    client.delete_stream(stream)


@pytest.mark.parametrize("name", ODD)
def test_an_odd_loop_decodes_as_its_unrolled_text(name: str) -> None:
    dem = stim.DetectorErrorModel(ODD[name])
    looped, unrolled = (sg.Model.from_detector_error_model(each) for each in (dem, dem.flattened()))
    assert repr(looped) == repr(unrolled)
    assert unfold(looped) == unfold(unrolled)
    quiet = np.zeros(dem.num_detectors, np.uint8)
    assert sg.Decoder(looped).decode(quiet).tolist() == sg.Decoder(unrolled).decode(quiet).tolist()


@pytest.mark.parametrize("name", [name for name in ODD if name != "coin"])
def test_a_stored_stream_of_an_odd_loop_resumes(cluster_file: Path, name: str) -> None:
    dem, old = stored("models-v2/odd.npz", name)
    assert sg.Model.from_detector_error_model(dem).__getstate__() != old.__getstate__()
    client, stream = sg.Cluster(cluster_file), "odd-" + name.replace(" ", "-")
    client.open_producer(stream, old)
    assert client.open_producer(stream, dem).model.__getstate__() == old.__getstate__()
    client.delete_stream(stream)
