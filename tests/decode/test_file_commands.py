"""`predict`, `count_mistakes` and `inspect`, on files that Stim wrote."""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import stim

from harness import PROGRAM, seamgrid
from seamgrid._core import RULES
from seamgrid.circuits import error_model, modular_memory

FORMATS = ["01", "b8", "r8", "ptb64", "hits", "dets"]
SHOTS = 128


@dataclass
class Experiment:
    dem: Path
    shots: Path  # b8, without observables.
    events: np.ndarray
    observables: np.ndarray

    @property
    def files(self) -> list[object]:
        return ["--dem", self.dem, "--in", self.shots]


@pytest.fixture(scope="module")
def experiment(tmp_path_factory: pytest.TempPathFactory) -> Experiment:
    """Shots that span three windows."""
    folder = tmp_path_factory.mktemp("experiment")
    circuit = modular_memory(distance=5, rounds=140, p_bulk=0.002, p_seam=0.05)
    events, observables = circuit.compile_detector_sampler(seed=1).sample(SHOTS, separate_observables=True)
    error_model(circuit).to_file(folder / "model.dem")
    np.packbits(events, axis=1, bitorder="little").tofile(folder / "shots.b8")
    return Experiment(folder / "model.dem", folder / "shots.b8", events, observables)


@pytest.fixture(scope="module")
def predictions(experiment: Experiment) -> np.ndarray:
    return np.array([[line == "1"] for line in seamgrid("predict", *experiment.files).stdout.split()])


@pytest.mark.parametrize("form", FORMATS)
def test_formats_agree_with_stim(
    experiment: Experiment, predictions: np.ndarray, form: str, tmp_path: Path
) -> None:
    shots, truth, out = tmp_path / "shots", tmp_path / "truth", tmp_path / "out"
    both = np.hstack([experiment.events, experiment.observables])
    stim.write_shot_data_file(
        data=both, path=shots, format=form, num_detectors=both.shape[1] - 1, num_observables=1
    )
    stim.write_shot_data_file(data=experiment.observables, path=truth, format=form, num_observables=1)
    appended = [
        "--dem",
        experiment.dem,
        "--in",
        shots,
        "--in_format",
        form,
        "--in_includes_appended_observables",
    ]

    seamgrid("predict", *appended, "--out", out, "--out_format", form)
    assert np.array_equal(stim.read_shot_data_file(path=out, format=form, num_observables=1), predictions)
    count = f"{np.sum(predictions != experiment.observables)} / {SHOTS}\n"
    assert seamgrid("count_mistakes", *appended).stdout == count
    apart = [*experiment.files, "--in_format", "b8", "--obs_in", truth, "--obs_in_format", form]
    assert seamgrid("count_mistakes", *apart).stdout == count


def test_the_default_rule_is_correlated(experiment: Experiment) -> None:
    def edges(*flags: str) -> str:
        return seamgrid(
            "predict", *experiment.files, *flags, "--out", "/dev/null", "--edges_out", "/dev/stdout"
        ).stdout

    assert (
        edges() == edges("--enable_correlations") == edges("--rule", "correlated") != edges("--rule", "plain")
    )
    both = seamgrid("predict", *experiment.files, "--rule", "plain", "--enable_correlations", check=False)
    assert both.returncode == 1
    assert "not both" in both.stderr


@pytest.mark.parametrize("rule", [["--rule", name] for name in RULES], ids=RULES)
@pytest.mark.parametrize(
    "way",
    [
        "",
        "--threads 3",
        "--grid 2x2x2",
        "--grid 2x1x3",
        "--grid 2x1x3 --protocol settle-alone",
        "--cluster",
        "--grid 2x1x1 --cluster",
    ],
)
def test_each_way_gives_the_references_edges(
    experiment: Experiment,
    rule: list[str],
    way: str,
    tmp_path: Path,
    request: pytest.FixtureRequest,
) -> None:
    flags = way.split() + ([request.getfixturevalue("cluster_file")] if "--cluster" in way else [])
    expected = seamgrid(
        "predict", *experiment.files, *rule, "--reference", "--edges_out", tmp_path / "expected"
    )
    got = seamgrid("predict", *experiment.files, *rule, *flags, "--edges_out", tmp_path / "got")
    assert got.stdout == expected.stdout
    lines = (tmp_path / "got").read_text().splitlines()
    assert lines == (tmp_path / "expected").read_text().splitlines()
    for line, events in zip(lines, experiment.events, strict=True):
        edges = [tuple(map(int, pair.split(":"))) for pair in line.split()]
        assert edges == sorted(set(edges))
        ends = [end for edge in edges for end in edge if end != -1]
        assert np.array_equal(np.bincount(ends, minlength=len(events)) % 2, events)


def test_time_is_printed_as_pymatching_does(experiment: Experiment) -> None:
    shot = "0" * (experiment.events.shape[1] + 1) + "\n"
    done = seamgrid(
        "count_mistakes", "--dem", experiment.dem, "--in_includes_appended_observables", "--time", stdin=shot
    )
    assert done.stdout == "0 / 1\n"
    assert re.fullmatch(r"Total decoding time: \d+us\nDecoding time per shot: [\d.e+]+us\n", done.stderr)


@pytest.mark.parametrize("threads", [1, 2])
def test_shots_before_a_bad_one_are_written(tmp_path: Path, threads: int) -> None:
    (tmp_path / "model.dem").write_text("error(0.1) D0 D1 L0")
    for bad in ("1", "10"):
        flags = ["--dem", tmp_path / "model.dem", "--in_format", "01", "--threads", threads]
        done = seamgrid("predict", *flags, stdin=f"11\n00\n{bad}\n11\n", check=False)
        assert (done.returncode, done.stdout) == (1, "1\n0\n")
        assert "standard input: line 3" in done.stderr


def test_mistaken_arguments_are_refused_and_lose_nothing(experiment: Experiment, tmp_path: Path) -> None:
    (tmp_path / "short").write_text("0\n")
    (tmp_path / "long").write_text("0\n" * (SHOTS + 1))
    before = experiment.shots.read_bytes()
    for arguments, cause in [
        (["predict", "--out", experiment.shots], "would overwrite"),
        (["predict", "--edges_out", experiment.dem], "would overwrite"),
        (["predict", "--in_format", "01"], "line 1"),
        (["predict", "--out_format", "csv"], "unknown sample format"),
        (["predict", "--grid", "2x2"], "2x2"),
        (["predict", "--out", "/dev/full"], "No space left"),
        (["count_mistakes"], "--obs_in"),
        (["count_mistakes", "--in_format", "b8", "--obs_in", tmp_path / "short"], "end before the shots"),
        (["count_mistakes", "--in_format", "b8", "--obs_in", tmp_path / "long"], "more observables"),
    ]:
        done = seamgrid(*arguments, *experiment.files, check=False)
        assert done.returncode == 1
        assert cause in done.stderr
    assert experiment.shots.read_bytes() == before


def test_inspect_shows_a_billion_rounds(tmp_path: Path) -> None:
    error_model(modular_memory(distance=7, rounds=10**9, p_bulk=0.001)).to_file(tmp_path / "model.dem")
    shown = seamgrid("inspect", tmp_path / "model.dem").stdout
    for fact in (
        r"rounds +1000000000\n",
        "core of 64 rounds, buffer of 5",
        r"endless +allowed",
        r"grid +1x1x1",
    ):
        assert re.search(fact, shown)


def test_a_byte_order_mark_is_no_shot(tmp_path: Path) -> None:
    (tmp_path / "model.dem").write_text("error(0.1) D0 L0")
    for text, predictions in (("", ""), ("\n", "0\n"), ("0", "1\n")):
        (tmp_path / "in").write_text(text, encoding="utf-8-sig")
        words = ["--dem", tmp_path / "model.dem", "--in", tmp_path / "in", "--in_format", "hits"]
        assert seamgrid("predict", *words).stdout == predictions


def test_outputs_follow_the_umask(tmp_path: Path) -> None:
    (tmp_path / "model.dem").write_text("error(0.1) D0 L0")
    seamgrid("predict", "--dem", tmp_path / "model.dem", "--out", tmp_path / "out", umask=0o002)
    assert (tmp_path / "out").stat().st_mode & 0o777 == 0o664


@pytest.mark.parametrize("words", ["--out shots < shots", "--edges_out shots < shots", "--in shots >> shots"])
def test_an_output_overwrites_no_redirected_input(tmp_path: Path, words: str) -> None:
    (tmp_path / "model.dem").write_text("error(0.1) D0 L0")
    (tmp_path / "shots").write_text("1\n")
    command = ["sh", "-c", f'"$0" predict --dem model.dem --in_format 01 {words}', PROGRAM]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False, timeout=60)
    assert "would overwrite" in done.stderr
    assert (tmp_path / "shots").read_text() == "1\n"
