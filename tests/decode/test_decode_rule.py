"""The program's edges against those of docs/rule.md, under each rule."""

import os
import random
from collections.abc import Callable
from itertools import combinations
from pathlib import Path

import pytest
import stim

from decode_rule import RULES, Decoder, PassFailed
from harness import TESTS, seamgrid
from model_rules import compile_graph
from seamgrid.circuits import error_model, modular_memory
from variants import (
    basis_at,
    memory,
    renumbered,
    with_erasure,
    with_link,
    with_per_qubit_noise,
    with_shortcuts,
    with_xzzx_bias,
    without_coordinates,
)

CASES = sorted(path.parent for path in (TESTS / "cases").glob("*/expected.01"))
# Twenty detectors in a row, each of which is also joined to one more.
HUB = "".join(f"error(0.1) D{d} D{d + 1}\nerror(0.05) D{d} D21\n" for d in range(20))


def compare(
    directory: Path,
    dem: stim.DetectorErrorModel,
    shots: list[str] | None = None,
    window: tuple[int, int] | None = None,
) -> Decoder:
    """Decodes the shots, or some drawn from the model, both ways. `window` holds if it can have any."""
    if shots is None:
        shots = ["".join(map(str, row)) for row in dem.compile_sampler(seed=1).sample(8)[0].astype(int)]
    model, edges = directory / "model.dem", directory / "edges"
    dem.to_file(model)
    graph = compile_graph(dem)
    if window and graph.window[0]:
        graph.window = window
    decoder, (core, buffer) = Decoder(graph), graph.window
    for rule in RULES:
        flags = ["--dem", model, "--in_format", "01", "--edges_out", edges, "--rule", rule]
        flags += ["--core", core, "--buffer", buffer]
        seamgrid("predict", *flags, stdin="".join(f"{shot}\n" for shot in shots))
        answered = list(zip(shots, edges.read_text().splitlines(), strict=True))
        # Its trials take this decoder twenty times as long as the other rules.
        for shot, line in answered[:: 8 if rule == "ensemble" else 1]:
            fired = {detector for detector, bit in enumerate(shot) if bit == "1"}
            expected = sorted(decoder.decode(fired, rule))
            assert line == " ".join(f"{u}:{v}" for u, v in expected), rule
    return decoder


@pytest.mark.parametrize(
    ("distance", "modules", "basis", "rounds"),
    [(3, (2, 1), "Z", 50), (4, (2, 1), "X", 80), (3, (2, 2), "Z", 70)],
)
def test_modular_circuits(
    tmp_path: Path, distance: int, modules: tuple[int, int], basis: str, rounds: int
) -> None:
    circuit = modular_memory(distance=distance, modules=modules, basis=basis, rounds=rounds, p_bulk=0.007)
    assert len(compare(tmp_path, error_model(circuit)).junctions) >= 2


@pytest.mark.parametrize(
    "task", ["repetition_code:memory", "surface_code:rotated_memory_x", "surface_code:unrotated_memory_z"]
)
@pytest.mark.parametrize("rounds", [38, 39])  # The last segment at its longest, and at its shortest.
def test_stims_own_codes(tmp_path: Path, task: str, rounds: int) -> None:
    noise = {"after_clifford_depolarization": 0.02, "before_measure_flip_probability": 0.02}
    circuit = stim.Circuit.generated(task, distance=3, rounds=rounds, **noise)
    assert len(compare(tmp_path, error_model(circuit)).junctions) == rounds - 36


@pytest.mark.parametrize(
    "change",
    [
        lambda dem: renumbered(dem, basis_at)[0],
        lambda dem: renumbered(dem, lambda x, y, t: t + random.Random(f"{x} {y}").random())[0],
        lambda dem: with_link(dem, 1e-7),
        lambda dem: with_shortcuts(dem, 1e-300),
        lambda _: error_model(with_erasure(memory(3, 0.01, rounds=20), 0.03)),
        lambda _: stim.DetectorErrorModel(HUB),
    ],
    ids=["grouped", "shuffled", "linked", "shortcuts", "erasure", "hub"],
)
def test_other_graphs(
    tmp_path: Path, change: Callable[[stim.DetectorErrorModel], stim.DetectorErrorModel]
) -> None:
    compare(tmp_path, change(error_model(memory(5, 0.015, rounds=6))))


def test_the_last_resort(tmp_path: Path) -> None:
    ring = "".join(f"error(0.1) D{d} D{(d + 1) % 6}\n" for d in range(6))
    dem = stim.DetectorErrorModel(f"{ring}error(1e-60) D2\nerror(1e-40) D5 D6\nerror(0.1) D6\nerror(1) D0")
    compare(tmp_path, dem, [f"{bits:07b}" for bits in range(128)])


def irregular_model(draw: random.Random, *, has_dead_checks: bool = False) -> stim.DetectorErrorModel:
    """Rounds that all differ, with tied weights, and with certain, likely and very rare errors."""
    width, rounds = draw.randint(2, 5), 60

    def piece(first: int, reach: int) -> str:
        low = first + draw.randrange(width)
        high = min(first + draw.randrange(2 * width) % reach, rounds * width - 1)
        return f"D{low}" if draw.random() < 0.25 else f"D{low} D{high}"

    lines = []
    for detector in range(rounds * width):
        time, x = divmod(detector, width)
        lines.append(f"detector({x}, {time}) D{detector}")
        lines.append(f"error(0.05) D{detector}" + (f" D{detector - 1}" if x else ""))
        for _ in range(2):
            p = draw.choice([0.01, 0.02, 0.1, 0.1, 0.3, 0.5, 0.7, 1, 1e-12])
            # Edges at 0.5 that lead on in successive rounds could be a dead check, which is matched.
            reach = width if p == 0.5 and time % 2 and not has_dead_checks else 2 * width
            pieces = (piece(time * width, reach) for _ in range(draw.randint(1, 3)))
            lines.append(f"error({p}) " + " ^ ".join(pieces))
    return stim.DetectorErrorModel("\n".join(lines))


@pytest.mark.parametrize("seed", range(10))
def test_irregular_models(tmp_path: Path, seed: int) -> None:
    assert compare(tmp_path, irregular_model(random.Random(seed))).junctions


@pytest.mark.parametrize("seed", range(10))
def test_irregular_models_that_match_have_the_references_edges(tmp_path: Path, seed: int) -> None:
    """The rule's page leaves a matching's ties open, so the second decoder can't judge these."""
    dem = irregular_model(random.Random(seed), has_dead_checks=True)
    dem.to_file(tmp_path / "model.dem")
    shots = "".join(
        "".join(map(str, row.astype(int))) + "\n" for row in dem.compile_sampler(seed=1).sample(8)[0]
    )
    for rule in RULES:
        flags = ["--dem", tmp_path / "model.dem", "--in_format", "01", "--rule", rule]
        seamgrid("predict", *flags, "--edges_out", tmp_path / "fast", stdin=shots)
        seamgrid("predict", *flags, "--edges_out", tmp_path / "slow", "--reference", stdin=shots)
        assert (tmp_path / "fast").read_text() == (tmp_path / "slow").read_text(), rule


@pytest.mark.parametrize("far", [9e17, 1e18, -1e18, 1e300])
def test_a_huge_coordinate_orders_nothing(tmp_path: Path, far: float) -> None:
    """Each round is a ring of equal edges, so the order breaks ties. The two axes of space disagree on it."""
    lines = []
    for detector in range(18):
        time, x = divmod(detector, 6)
        lines.append(f"detector({far if detector == 0 else -x}, {x * 5 % 6 // 2}, {time}) D{detector}")
        lines.append(f"error(0.1) D{detector} D{6 * time + (x + 1) % 6}")
        if time < 2:
            lines.append(f"error(0.1) D{detector} D{detector + 6}")
    shots = ["".join("01"[d in pair] for d in range(18)) for pair in combinations(range(18), 2)]
    compare(tmp_path, stim.DetectorErrorModel("\n".join(lines)), shots)


def drawn_circuit(draw: random.Random) -> stim.Circuit:
    distance, rounds, p = draw.choice([3, 3, 5, 5, 7]), draw.randint(1, 24), draw.choice([0.002, 0.008, 0.03])
    task = draw.choice(["rotated_memory_x", "unrotated_memory_z", "repetition_code:memory"])
    rotated = memory(distance, p, rounds=rounds, readout=draw.choice([0, 0, 0.1]))
    return draw.choice(
        [
            lambda: memory(distance, p, rounds=rounds, task=task),
            lambda: with_per_qubit_noise(rotated),
            lambda: with_xzzx_bias(memory(distance, p, rounds=rounds), 100),
            lambda: with_erasure(rotated, draw.choice([0.002, 0.03])),
            lambda: without_coordinates(rotated),
            lambda: modular_memory(
                distance=draw.randint(3, 5),
                modules=draw.choice([(2, 1), (3, 1), (2, 2)]),
                basis=draw.choice("XZ"),
                rounds=rounds,
                p_bulk=p,
            ),
        ]
    )()


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMGRID_DRAWN_MODELS", "8"))))
def test_drawn_models_and_windows(tmp_path: Path, seed: int) -> None:
    """Windows as short as users may choose leave junctions far more to do than the default ones."""
    draw = random.Random(seed)
    dem = irregular_model(draw) if seed % 4 == 3 else error_model(drawn_circuit(draw))
    compare(tmp_path, dem, window=(draw.randint(2, 9), draw.randint(1, 4)))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_small_cases(tmp_path: Path, case: Path) -> None:
    dem = stim.DetectorErrorModel((case / "model.dem").read_text(encoding="utf-8-sig"))
    compare(tmp_path, dem, (case / "shots.01").read_text().splitlines())


def test_a_pass_fails_for_both(tmp_path: Path) -> None:
    dem = stim.DetectorErrorModel("error(0.1) D0 D1")
    with pytest.raises(PassFailed):
        Decoder(compile_graph(dem)).decode({0}, "plain")
    dem.to_file(tmp_path / "model.dem")
    flags = ["--dem", tmp_path / "model.dem", "--in_format", "01"]
    assert seamgrid("predict", *flags, stdin="10\n", check=False).returncode == 1
