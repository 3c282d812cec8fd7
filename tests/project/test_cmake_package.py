"""The installed C++ library, as docs/device.md says to use it."""

import subprocess
from pathlib import Path

import seamgrid
from device_circuits import raw_observables, surface_code
from harness import ROOT


def test_a_device_links_with_the_installed_package(tmp_path: Path, cluster_file: Path) -> None:
    def run(*words: object, given: str = "") -> str:
        done = subprocess.run(
            list(map(str, words)), cwd=tmp_path, input=given, capture_output=True, text=True, timeout=900
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    run("cmake", "--install", ROOT / "build", "--prefix", "installed")
    (tmp_path / "installed").rename(tmp_path / "moved")
    assert not [file for file in (tmp_path / "moved").rglob("*.cmake") if str(ROOT) in file.read_text()]
    run(
        "cmake",
        "-GNinja",
        "-S",
        ROOT / "examples/device",
        "-B",
        "build",
        f"-DCMAKE_PREFIX_PATH={tmp_path}/moved",
    )
    run("cmake", "--build", "build")

    circuit = surface_code(3, 100)
    circuit.to_file(tmp_path / "a.stim")
    circuit.detector_error_model(decompose_errors=True).to_file(tmp_path / "a.dem")
    record = circuit.compile_sampler(seed=1).sample(100)
    events = circuit.compile_m2d_converter().convert(measurements=record, append_observables=False)
    expected = raw_observables(circuit, record) ^ seamgrid.Decoder(circuit).decode_batch(events)
    lines = "\n".join("".join(map(str, row)) for row in record.astype(int).reshape(-1, 100))
    for place in ([], [cluster_file]):
        assert run("build/replay", "a.stim", "a.dem", *place, given=lines).split() == [
            str(bit) for (bit,) in expected
        ]
