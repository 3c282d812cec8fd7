"""An error model for the decoder is refused if it can't correct the circuit's errors."""

import random
from pathlib import Path

import pytest

from harness import seamgrid
from sweeping import Sweep


@pytest.mark.parametrize(
    ("rounds", "edges", "postselected", "is_taken"),
    [
        *((rounds, ["D0 L0", "D1 D2"], [], True) for rounds in (1, 10**6)),
        *((rounds, ["D0 L0", "D1"], [], False) for rounds in (1, 10**6)),
        (3, ["D0 L0", "D0 D1", "D2"], [], True),
        (3, ["D0 D1 L0", "D1 D2"], [], False),
        (2, ["D0 L0"], [1, 4], True),
        (2, ["D0 L0"], [1], False),
    ],
)
def test_its_edges_must_cancel_each_error_that_is_kept(
    tmp_path: Path, rounds: int, edges: list[str], postselected: list[int], is_taken: bool
) -> None:
    detectors = "".join(f"DETECTOR({i}, 0) rec[{i - 3}]\n" for i in range(3))
    step = f"X_ERROR(0.1) 0\nE(0.1) X1 X2\nMR 0 1 2\n{detectors}"
    step += "OBSERVABLE_INCLUDE(0) rec[-3]\nSHIFT_COORDS(0, 1)"
    (tmp_path / "c.stim").write_text(f"REPEAT {rounds} {{\n{step}\n}}")
    lines = [*(f"error(0.1) {edge}" for edge in edges), *(f"detector({i}, 0) D{i}" for i in range(3))]
    (tmp_path / "m.dem").write_text(
        "\n".join([f"repeat {rounds} {{", *lines, "shift_detectors(0, 1) 3", "}"])
    )
    entry = {"circuit": "c.stim", "decoder_dem": "m.dem", "max_shots": 1}
    sweep = Sweep(tmp_path, entry | ({"postselected_detectors": postselected} if postselected else {}))
    done = seamgrid("sweep", sweep.workload, "--check", check=is_taken)
    assert ("has no edges" not in done.stderr) == is_taken


def takes(folder: Path, noise: str, detectors: int, edges: list[str], postselected: list[int]) -> bool:
    """Each result is a detector: any heralds, and then five qubits."""
    lines = [noise, "M 0 1 2 3 4", *(f"DETECTOR rec[{i - detectors}]" for i in range(detectors))]
    (folder / "c.stim").write_text("\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"]))
    lines = [*(f"error(0.1) {edge}" for edge in edges), f"detector D{detectors - 1}", "logical_observable L0"]
    (folder / "m.dem").write_text("\n".join(lines))
    entry = {"circuit": "c.stim", "decoder_dem": "m.dem", "postselected_detectors": postselected}
    done = seamgrid("sweep", Sweep(folder, entry | {"max_shots": 1}).workload, "--check", check=False)
    assert not done.returncode or "has no edges" in done.stderr, done.stderr
    return not done.returncode


@pytest.mark.parametrize("seed", range(16))
def test_errors_that_cancel_on_postselected_detectors_need_edges_too(tmp_path: Path, seed: int) -> None:
    draw = random.Random(seed)
    errors = [draw.randrange(1, 8) | draw.randrange(4) << 3 for _ in range(3 + seed % 2)]
    syndromes = {0}
    for error in errors:
        syndromes |= {syndrome ^ error for syndrome in syndromes}
    noise = "\n".join("E(0.1) " + " ".join(f"X{i}" for i in range(5) if error >> i & 1) for error in errors)
    assert takes(tmp_path, noise, 5, ["D3 D4"], [0, 1, 2]) == syndromes.isdisjoint({8, 16})


@pytest.mark.parametrize("p", [0.1, 0.7, 0.9])
def test_errors_with_a_postselected_herald_need_none(tmp_path: Path, p: float) -> None:
    assert takes(tmp_path, f"HERALDED_ERASE({p}) 0 1\nX_ERROR(0.1) 4", 7, ["D6 L0"], [0, 1])
    assert not takes(tmp_path, f"HERALDED_ERASE({p}) 0 1\nX_ERROR(0.1) 4", 7, ["D6 L0"], [0])


def test_an_error_that_always_happens_needs_an_edge(tmp_path: Path) -> None:
    assert not takes(tmp_path, "X_ERROR(1) 1\nX_ERROR(0.1) 4", 5, ["D4 L0"], [0])


def syndromes_of(channels: list[list[int]]) -> set[int]:
    syndromes = {0}
    for cases in channels:
        syndromes |= {syndrome ^ error for syndrome in syndromes for error in cases}
    return syndromes


@pytest.mark.parametrize("seed", range(12))
def test_cases_of_one_channel_never_happen_together(tmp_path: Path, seed: int) -> None:
    """Each model would need more edges if they did, and half of them need those anyway."""
    draw, is_sound = random.Random(seed), seed % 2 == 0
    while True:
        channels = [[draw.randrange(1, 8) | draw.randrange(4) << 3 for _ in range(n)] for n in (3, 2, 1)]
        needs_more = syndromes_of([[error] for cases in channels for error in cases]) & {8, 16}
        if needs_more and syndromes_of(channels).isdisjoint({8, 16}) == is_sound:
            break
    noise = "\n".join(
        f"{'ELSE_CORRELATED_ERROR' if place else 'E'}({(0.001, 0.1, 0.7)[seed % 3]}) "
        + " ".join(f"X{i}" for i in range(5) if error >> i & 1)
        for cases in channels
        for place, error in enumerate(cases)
    )
    assert takes(tmp_path, noise, 5, ["D3 D4"], [0, 1, 2]) == is_sound


@pytest.mark.parametrize("seed", range(8))
def test_any_number_of_independent_errors_may_lie_beside_them(tmp_path: Path, seed: int) -> None:
    """Two errors each happen in 30 ways, as three steps through postselected detectors of their own."""
    draw, is_sound = random.Random(seed), seed % 2 == 0
    while True:
        channels = [[draw.randrange(1, 16) | draw.randrange(4) << 4 for _ in range(n)] for n in (3, 2, 1, 1)]
        needs_more = syndromes_of([[error] for cases in channels for error in cases]) & {16, 32}
        if needs_more and syndromes_of(channels).isdisjoint({16, 32}) == is_sound:
            break

    def flips(error: int) -> str:
        return " ".join(f"X{(125, 0, 1, 2, 3, 4)[i]}" for i in range(6) if error >> i & 1)

    lines = [
        f"{'ELSE_CORRELATED_ERROR' if place else 'E'}({(0.001, 0.1, 0.7)[seed % 3]}) {flips(error)}"
        for cases in channels[:2]
        for place, error in enumerate(cases)
    ]
    for near in range(5, 65):
        lines += [f"E(0.01) X{near} {flips(channels[2 + near % 2][0])}", f"E(0.01) X{near} X{near + 60}"]
        lines.append(f"X_ERROR(0.01) {near + 60}")
    lines.append("M " + " ".join(map(str, range(5, 126))))
    assert takes(tmp_path, "\n".join(lines), 126, ["D124 D125"], list(range(124))) == is_sound
