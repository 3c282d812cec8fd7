"""Windows add next to no errors to those of whole shots, and users can choose them."""

import warnings
from pathlib import Path

import numpy as np
import pytest
import stim

from harness import Cluster, seamgrid
from seamgrid import Cluster as Client
from seamgrid import Decoder, Model
from seamgrid.circuits import error_model, modular_memory
from sweeping import SMALL, Sweep


def errors(circuit: stim.Circuit, shots: int, *models: Model) -> list[int]:
    sampler = circuit.compile_detector_sampler(seed=5)
    events, flips = sampler.sample(shots, separate_observables=True, bit_packed=True)
    return [
        int(np.sum(Decoder(each).decode_batch(events, bit_packed_shots=True) != flips)) for each in models
    ]


def noisy_readout(code: str, distance: int, rounds: int, data: float, readout: float) -> stim.Circuit:
    circuit = stim.Circuit.generated(
        code, distance=distance, rounds=rounds, before_round_data_depolarization=data
    )
    return stim.Circuit(str(circuit).replace("MR ", f"MR({readout}) "))


@pytest.mark.parametrize(
    "circuit",
    [
        pytest.param(modular_memory(distance=5, rounds=500, p_bulk=0.002, basis="X"), id="across a seam"),
        pytest.param(noisy_readout("repetition_code:memory", 7, 700, 0.005, 0.25), id="repetition"),
        pytest.param(noisy_readout("surface_code:rotated_memory_x", 5, 400, 0.001, 0.12), id="surface"),
    ],
)
def test_default_windows_add_few_errors_where_time_is_cheap(circuit: stim.Circuit) -> None:
    model = Model.from_stim_circuit(circuit)
    assert 0 < model.core < model.rounds - model.buffer
    shallow = model.with_window(core=20, buffer=3)
    default, whole, careless = errors(circuit, 4000, model, model.with_window(core=0), shallow)
    assert default <= 1.02 * whole + whole**0.5
    assert careless > 1.2 * whole


def test_the_buffer_follows_a_short_core() -> None:
    circuit = modular_memory(distance=5, rounds=80, p_bulk=0.002, p_seam=0.04)
    model = Model.from_stim_circuit(circuit)
    assert model.with_window(core=3).buffer > model.buffer == model.with_window(core=2 * model.core).buffer
    assert model.with_window(core=3, buffer=2).buffer == 2
    short, whole = errors(circuit, 5000, model.with_window(core=3), model.with_window(core=0))
    assert short <= 1.05 * whole + whole**0.5


def test_a_model_whose_errors_are_no_rate_is_decoded_whole() -> None:
    """Only a path through all the rounds flips this observable."""
    rounds = "error(0.01) D0\nerror(0.01) D0 D1\nshift_detectors 1\n"
    model = Model.from_detector_error_model(f"error(0.1) D0 D1 L0\nrepeat 200 {{\n{rounds}}}\nerror(0.1) D0")
    assert model.core == 0


def test_a_workload_chooses_windows(tmp_path: Path) -> None:
    stream = SMALL | {"rounds_per_shot": 30, "max_shots": 50}
    sweep = Sweep(tmp_path, stream, stream | {"core": 6, "buffer": 2}, stream | {"core": 0})
    sweep.run(None)
    assert len({row.strong_id for row in sweep.stats()}) == 3

    endless = Sweep(tmp_path / "endless", SMALL | {"rounds_per_shot": 0, "core": 0}, seconds=1)
    assert "endless shots need windows" in seamgrid("sweep", endless.workload, "--check", check=False).stderr


def test_the_buffer_reaches_distant_backers() -> None:
    def model(rounds_apart: int) -> Model:
        edges = "error(0.01) D0 L0\nerror(0.01) D0 D1\nerror(0.01) D1\nerror(0.01) D0 D3\nerror(0.01) D1 D4\n"
        herald = f"error(0.01) D2 ^ D{3 * rounds_apart} D{3 * rounds_apart + 1}\n"
        places = "".join(f"detector({x}, 0) D{x}\n" for x in range(3))
        body = f"{places}{edges}{herald}shift_detectors(0, 1) 3\n"
        after = f"repeat {rounds_apart + 1} {{\n{places}{edges}error(0.01) D2\nshift_detectors(0, 1) 3\n}}\n"
        return Model.from_detector_error_model(f"repeat 400 {{\n{body}}}\n{after}{places}")

    assert model(30).buffer > model(0).buffer + 32 > 32


def test_every_interface_warns_of_a_buffer_that_is_too_short(tmp_path: Path, cluster: Cluster) -> None:
    settings = {"distance": 5, "basis": "X", "p_bulk": 0.004}
    circuit = modular_memory(**settings, rounds=200)
    model = Model.from_stim_circuit(circuit)
    error_model(circuit).to_file(tmp_path / "model.dem")
    needed = model.with_window(core=5).buffer
    advice = f"a core of 5 needs {needed} "

    def printed(buffer: int, rounds: int = 200) -> list[str]:
        entry = {**settings, "rounds_per_shot": rounds, "core": 5, "buffer": buffer, "max_shots": 1}
        workload = Sweep(tmp_path, entry).workload
        window = ("--core", 5, "--buffer", buffer)
        commands = [
            ("sweep", workload, "--out", tmp_path / "out"),
            ("sweep", workload, "--check"),
            ("submit", workload, "--cluster", cluster.file),
            ("predict", "--dem", tmp_path / "model.dem", *window),
            (
                "count_mistakes",
                "--dem",
                tmp_path / "model.dem",
                "--in_includes_appended_observables",
                *window,
            ),
        ]
        return [seamgrid(*command).stderr for command in commands]

    assert all(advice in text for text in printed(5))
    assert not any("buffer" in text.replace(f"buffer={needed}, ", "") for text in printed(needed))
    assert "buffer" not in printed(5, rounds=10)[0], "such a shot is one window"
    with pytest.warns(UserWarning, match=advice):
        model.with_window(core=5, buffer=needed - 1)
    with Client(cluster.file) as client:
        with pytest.warns(UserWarning, match=advice):
            client.open_producer("short-buffer", circuit, core=5, buffer=5).close()
        client.delete_stream("short-buffer")
    with warnings.catch_warnings(action="error"):
        for window in ({"core": 5}, {"core": 0}, {"core": 5, "buffer": needed}):
            model.with_window(**window)


def test_windows_for_a_model_that_is_decoded_whole_are_warned_of() -> None:
    lines = (
        f"detector({t}) D{t}\nerror({0.01 + t / 1000}) D{t} L0\nerror(0.1) D{t} D{t + 1}" for t in range(30)
    )
    model = Model.from_detector_error_model("\n".join([*lines, "error(0.1) D30"]))
    assert model.core == 0
    with pytest.warns(UserWarning, match="none is known to be enough"):
        model.with_window(core=5, buffer=5)


def test_a_model_without_observables_gets_windows_for_its_noise() -> None:
    """Its edges still make up logical errors, which only the user can count."""
    noise = {"before_round_data_depolarization": 0.015, "before_measure_flip_probability": 0.15}
    circuit = stim.Circuit.generated("repetition_code:memory", distance=9, rounds=300, **noise)
    told = Model.from_stim_circuit(circuit).with_window(core=0)
    untold = stim.DetectorErrorModel(str(circuit.detector_error_model()).replace(" L0", ""))
    events, flips = circuit.compile_detector_sampler(seed=1).sample(4000, separate_observables=True)
    decoder = Decoder(untold)
    own = [told.edge_observables(decoder.decode_to_edges_array(shot)).sum() % 2 for shot in events]
    whole = (Decoder(told).decode_batch(events) != flips).sum()
    assert whole > 40
    assert (own != flips[:, 0]).sum() <= 1.05 * whole + 3
