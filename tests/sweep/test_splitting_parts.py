"""Splitting meets every way of failing in uneven noise. The true rates are exact sums."""

import itertools
import json
import math
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import stim

import few_faults
import hidden_bursts
from harness import ROOT, seamgrid
from random_patches import chain, circuit_of, exact_rate, random_patches
from seamgrid import Decoder
from sweep.test_splitting import QUIET, SPLIT, analyze, majority_fails
from sweeping import Sweep


def estimate(folder: Path, files: dict[str, str], **keys: object) -> Any:
    """`files` has the texts for a workload's keys."""
    for key, text in files.items():
        (folder / f"own.{key}").write_text(text)
    entry = {**{key: f"own.{key}" for key in files}, **SPLIT, "max_relative_error": 0.15, **keys}
    (point,) = Sweep(folder, entry, seed=1).run(None, "--plots=false")["points"]
    return point


def assert_near(point: Any, truth: float) -> None:
    assert point["per_shot"] / truth == pytest.approx(1, abs=4 * point["splitting"]["relative_error"])


class Codes:
    """An error model of repetition codes, which all flip one observable."""

    def __init__(self) -> None:
        self.lines: list[str] = []
        self.detectors = map("D{}".format, itertools.count())
        self.middles: list[str] = []
        self.chances: list[list[float]] = []

    def add(self, chances: list[float]) -> list[str]:
        """Returns its links."""
        ends = ["L0", *itertools.islice(self.detectors, len(chances) - 1), ""]
        links = [" ".join(pair) for pair in itertools.pairwise(ends)]
        self.lines += [f"error({chance}) {link}" for chance, link in zip(chances, links, strict=True)]
        self.middles.append(ends[len(chances) // 2])
        self.chances.append(chances)
        return links

    def rate_of_first(self, count: int) -> float:
        """By decoding every pattern of errors of each."""
        model = stim.DetectorErrorModel(str(self))
        decoder, first, rate = Decoder(model), 0, 0.0
        for chances in map(np.array, self.chances[:count]):
            flips = np.array([*itertools.product([False, True], repeat=len(chances))])
            events = np.zeros((len(flips), model.num_detectors), bool)
            events[:, first : first + len(chances) - 1] = np.diff(flips)
            wrong = flips[decoder.decode_batch(events)[:, 0] != flips[:, 0]]
            rate += np.where(wrong, chances, 1 - chances).prod(axis=1).sum()
            first += len(chances) - 1
        return rate

    def join(self) -> None:
        """Makes them one graph, by errors too rare to matter."""
        self.lines += [f"error(1e-14) {one} {other}" for one, other in itertools.pairwise(self.middles)]

    def __str__(self) -> str:
        return "\n".join(self.lines)


@pytest.mark.parametrize("is_joined", [False, True])
def test_all_of_a_small_patch_counts_beside_a_noisy_one(is_joined: bool, tmp_path: Path) -> None:
    """Most of its failures come from the many chains that are far less likely than its worst."""
    codes = Codes()
    for chance in [4e-3] + [1.4e-3] * 150:
        codes.add([chance] * 7)
    codes.add([0.13] * 61)
    if is_joined:
        codes.join()
    assert_near(estimate(tmp_path, {"dem": str(codes)}), codes.rate_of_first(151) + majority_fails(61, 0.13))


def test_many_harmless_faults_hide_no_failure(tmp_path: Path) -> None:
    """No detector of the observable sees Z errors. Without them, 140 counted errors gave 4.7e-7."""
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=5, rounds=30, before_round_data_depolarization=0.125
    )
    biased = str(memory).replace("DEPOLARIZE1(0.125)", "PAULI_CHANNEL_1(0.0002, 0, 0.1)")
    circuit = biased.replace("MR ", "MR(0.0002) ").replace("\nM ", "\nM(0.0007) ")
    assert_near(estimate(tmp_path, {"circuit": circuit}), 4.7e-7)


def test_dead_qubits_end_no_warming(tmp_path: Path) -> None:
    codes = Codes()
    codes.add([0.002] * 6 + [0.5] * 2 + [0.002] * 7)
    assert_near(estimate(tmp_path, {"dem": str(codes)}), majority_fails(13, 0.002))


def test_erasures_of_a_small_patch_count_beside_a_noisy_one(tmp_path: Path) -> None:
    circuit = circuit_of([chain([0] * 5, erasure=0.004), chain([0.03] * 31)])
    assert_near(estimate(tmp_path, {"circuit": circuit}), 0.004**5 / 2)


def test_erasures_hide_no_failure_by_other_errors(tmp_path: Path) -> None:
    """Heated alike, they would leave most runs far too low, and the first trials would be done again."""
    point = estimate(tmp_path, {"circuit": circuit_of([chain([0.003] * 15, erasure=0.05)])})
    assert point["splitting"]["trial_runs"] == 12
    assert point["splitting"]["relative_error"] < 0.1


@pytest.mark.parametrize(("guides", "is_joined"), [(1, False), (1, True), (2, True)])
def test_faults_that_mislead_by_guidance_count(guides: int, is_joined: bool, tmp_path: Path) -> None:
    noise, model, chance = few_faults.falsely_guided_links(guides, is_joined)
    assert estimate(tmp_path, {"circuit": str(noise), "decoder_dem": str(model)})["per_shot_high"] > chance


def among_harmless_bursts(codes: Codes, harmful: list[str], others: list[str]) -> str:
    """Each has one of `others`, and the rest of its edges on no chain."""
    aside = list(itertools.islice(codes.detectors, 40))
    harmless = ([*three, one] for three in itertools.combinations(aside, 3) for one in others)
    bursts = (" ^ ".join(burst) for burst in (harmful, *harmless))
    lines = [*(f"error(0.001) {edge}" for edge in aside), *(f"error(1e-8) {burst}" for burst in bursts)]
    return "\n".join([str(codes), *lines])


@pytest.mark.parametrize("places", [(3, 4, 5, 6), (0, 3, 7, 10)])
def test_one_harmful_burst_counts_among_very_many_harmless_ones(
    places: tuple[int, ...], tmp_path: Path
) -> None:
    codes = Codes()
    links = codes.add([0.001] * 11)
    model = among_harmless_bursts(codes, [links[place] for place in places], links)
    flips = np.array([*itertools.product([False, True], repeat=11)])
    events = np.pad(np.diff(flips), ((0, 0), (0, 40)))
    wrong = flips[
        Decoder(stim.DetectorErrorModel(model), rule="plain").decode_batch(events)[:, 0] != flips[:, 0]
    ]
    p = 0.001 + 1e-8 * math.comb(40, 3)
    without, with_it = (
        np.where(wrong ^ np.isin(range(11), burst), p, 1 - p).prod(axis=1).sum() for burst in ((), places)
    )
    assert_near(estimate(tmp_path, {"dem": model}, rule="plain"), without + 1e-8 * with_it)


@pytest.mark.parametrize("kind", ["apart", "alike", "ring", "joined"])
def test_a_harmful_burst_counts_though_harmless_ones_touch_a_shorter_code(kind: str, tmp_path: Path) -> None:
    names = hidden_bursts.detector_names()
    long = (hidden_bursts.ring if kind == "ring" else hidden_bursts.path)(names, 13)
    short = hidden_bursts.path(names, 7, observable=int(kind == "apart"))
    joints = hidden_bursts.rungs(long, short)[:1] if kind == "joined" else []
    grazed = [[link, short[i % 7]] for i, link in enumerate(long)]
    case = hidden_bursts.Case(long + short + joints, 1e-4, long[4:10], grazed)
    assert_near(estimate(tmp_path, {"dem": case.model()}, rule="plain"), case.exact_rate())


QUIET_NEIGHBOURS = {"rare links": [3e-3] * 12 + [1e-5, 1e-7, 1e-9, 1e-11] * 2 + [1e-13], "long": [1e-4] * 201}


@pytest.mark.parametrize("name", QUIET_NEIGHBOURS)
def test_a_patch_that_cant_matter_gets_no_point_refused(name: str, tmp_path: Path) -> None:
    circuit = circuit_of([chain([1e-3] * 5), chain(QUIET_NEIGHBOURS[name])])
    assert_near(estimate(tmp_path, {"circuit": circuit}), majority_fails(5, 1e-3))


@pytest.mark.parametrize("seed", range(8, 20))
def test_random_patches_get_their_exact_rate(seed: int, tmp_path: Path) -> None:
    patches, rule = random_patches(seed)
    assert_near(estimate(tmp_path, {"circuit": circuit_of(patches)}, rule=rule), exact_rate(patches, rule))


def test_a_shot_whose_graph_would_fill_the_memory_is_refused(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**QUIET, **SPLIT, "rounds_per_shot": 100_000})
    result = seamgrid("sweep", sweep.workload, "--check", check=False)
    assert result.returncode == 1
    assert "up to 1000000 detectors" in result.stderr


def test_estimates_of_the_earlier_method_stay_apart(tmp_path: Path) -> None:
    old, new = (Sweep(tmp_path / str(seed), {**QUIET, **SPLIT}, seed=seed) for seed in (1, 2))
    shutil.copytree(ROOT / "tests" / "stored" / "sweep-v4-estimate", old.out)
    (stored,) = old.report()["points"]
    (own,) = new.run(None, "--plots=false")["points"]
    assert {
        point["decoder"]: point["per_shot"]["value"] for point in analyze(old.out, new.out)["points"]
    } == {
        stored["decoder"] + " (splitting of 0.3.0)": stored["per_shot"],
        own["decoder"]: own["per_shot"],
    }
    points = {point["strong_id"]: point for point in old.run(None, "--plots=false")["points"]}
    assert points[own["strong_id"]]["splitting"]["runs"] >= 24
    kept = json.loads((old.out / "tallies.json").read_text())["points"][stored["strong_id"]]
    assert (kept["superseded"], kept["split"]["runs"]) == (True, stored["splitting"]["runs"])
