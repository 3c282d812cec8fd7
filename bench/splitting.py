"""Checks splitting against counting and exact sums, and times it. See docs/internals/splitting.md.

agreement   Points from 1e-5 to 1e-8 a round, both counted and split. --circuit adds your own files.
repeats     One of those points, by its --point from 0: a long count, and then many estimates.
coverage    How many of 100 independent 95% intervals cover the exact rate of a repetition code, and how
            many cover their own mean for a circuit.
rare        The same for repetition codes with random rare links, bursts and shortcuts.
burst       The same for a circuit with one rare burst, against Stim's shots with the burst certain.
patches     One estimate each of random codes side by side, against their exact rates.
hidden      The same for one harmful burst among very many others of its size and chance.
cost        The CPU time of one point.
"""

import argparse
import functools
import json
import math
import operator
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import stim

import seamgrid
from seamgrid.circuits import modular_memory

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
import hidden_bursts
import random_patches

PROGRAM = Path(sys.executable).with_name("seamgrid")
KEYS = ("distance", "p_bulk", "p_seam", "modules", "basis", "rule")
POINTS = [
    (3, 0.0001, 0.001, [2, 1], "Z", "correlated"),
    (3, 0.00001, 0.0001, [2, 1], "Z", "correlated"),
    (3, 0.0003, 0.01, [2, 1], "X", "correlated"),
    (3, 0.0001, 0.003, [2, 1], "X", "plain"),
    (3, 0.0002, 0.002, [2, 2], "Z", "correlated"),
    (3, 0.0001, 0.002, [2, 2], "X", "accurate"),
    (3, 0.001, 0.02, [3, 1], "X", "correlated"),
    (4, 0.00005, 0.001, [2, 1], "Z", "correlated"),
    (5, 0.0001, 0.001, [1, 1], "X", "correlated"),
    (5, 0.0001, 0.001, [2, 1], "Z", "correlated"),
    (5, 0.0003, 0.005, [4, 1], "Z", "correlated"),
    (5, 0.002, 0.1, [2, 1], "X", "correlated"),
    (5, 0.001, 0.01, [2, 2], "X", "correlated"),
    (7, 0.001, 0.0067, [2, 1], "Z", "correlated"),
    (7, 0.0003, 0.003, [2, 1], "Z", "accurate"),
    (7, 0.0001, 0.02, [3, 1], "Z", "correlated"),
    (9, 0.001, 0.02, [4, 1], "Z", "correlated"),
    (9, 0.001, 0.01, [2, 1], "Z", "correlated"),
    (11, 0.001, 0.03, [2, 1], "Z", "correlated"),
    (11, 0.001, 0.01, [2, 1], "Z", "plain"),
    (11, 0.001, 0.01, [2, 1], "Z", "correlated"),
    (13, 0.003, 0.01, [2, 1], "Z", "correlated"),
    (15, 0.001, 0.04, [2, 1], "Z", "correlated"),
]


def sweep(entries: list[dict[str, Any]]) -> Any:
    """Returns the report."""
    with tempfile.TemporaryDirectory() as folder:
        workload, out = Path(folder, "splitting.toml"), Path(folder, "out")
        tables = (
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in entry.items()) for entry in entries
        )
        workload.write_text("".join(f"[[streams]]\n{table}" for table in tables))
        words = [PROGRAM, "sweep", workload, "--out", out, "--plots=false"]
        subprocess.run(words, check=True, capture_output=True)
        return json.loads((out / "report.json").read_text())


def split(entry: dict[str, Any], error: float, copies: int = 1) -> list[Any]:
    keys = {"estimator": "splitting", "max_relative_error": error}
    return list(sweep([{**entry, **keys, "metadata.copy": copy} for copy in range(copies)])["points"])


def agreement(arguments: argparse.Namespace) -> None:
    entries: list[dict[str, Any]] = [
        dict(zip(KEYS, point, strict=True), rounds_per_shot="d") for point in POINTS
    ]
    entries += [{"circuit": str(path.resolve()), "metadata": "auto"} for path in arguments.circuit]
    counts = [{**entry, "max_relative_error": arguments.error} for entry in entries]
    splits = [
        {**entry, "max_relative_error": arguments.error / 2, "estimator": "splitting"} for entry in entries
    ]
    pairs: dict[str, dict[str, Any]] = {}
    for point in sweep(counts + splits)["points"]:
        name = point.get("file") or " ".join(str(point[key]) for key in ("d", *KEYS[1:]))
        pairs.setdefault(Path(name).name, {})[point["estimator"]] = point
    scores, overlaps = [], 0
    for name, pair in pairs.items():
        count, estimate = pair["counting"], pair["splitting"]
        error = math.hypot(count["errors"] ** -0.5, estimate["splitting"]["relative_error"])
        scores.append(math.log(estimate["per_round"] / count["per_round"]) / error)
        overlaps += max(p["per_round_low"] for p in pair.values()) < min(
            p["per_round_high"] for p in pair.values()
        )
        print(f"{name}: {count['per_round']:.2e} ~{estimate['per_round']:.2e} {scores[-1]:+.1f}")
    print(
        f"{overlaps} of {len(pairs)} overlap; chi squared {np.sum(np.square(scores)):.1f}, "
        f"mean score {np.mean(scores):+.2f}"
    )


def repeats(arguments: argparse.Namespace) -> None:
    entry = dict(zip(KEYS, POINTS[arguments.point], strict=True), rounds_per_shot="d")
    (count,) = sweep([{**entry, "max_relative_error": arguments.count_error}])["points"]
    print(f"{entry}: {count['errors']} errors in {count['shots']} shots", flush=True)
    points = []
    for _ in range(arguments.copies):
        (point,) = split(entry, arguments.error)
        points.append(point)
        print(
            *(f"{point[f'per_shot{end}']:.4e}" for end in ("", "_low", "_high")),
            point["splitting"],
            flush=True,
        )
    print_coverage("against the count", points, count["per_shot"])


def exact_rate(model: stim.DetectorErrorModel) -> float:
    """By decoding every syndrome. The model has one observable."""
    detectors = model.num_detectors
    states = np.arange(2 << detectors)  # The highest bit is the observable.
    chances = (states == 0).astype(float)
    for error in str(model).splitlines():
        name, *targets = error.replace(" ^", "").split()
        flips = functools.reduce(
            operator.xor, (1 << (int(t[1:]) if t[0] == "D" else detectors) for t in targets)
        )
        chance = float(name[len("error(") : -1])
        chances = (1 - chance) * chances + chance * chances[states ^ flips]
    bits = (states[:, None] >> np.arange(detectors + 1) & 1).astype(bool)
    decoder = seamgrid.Decoder.from_detector_error_model(model, enable_correlations=True)
    return float(chances[decoder.decode_batch(bits[:, :-1])[:, 0] != bits[:, -1]].sum())


def links_of(distance: int) -> list[str]:
    """Of a repetition code."""
    return ["D0 L0", *(f"D{i} D{i + 1}" for i in range(distance - 2)), f"D{distance - 2}"]


def split_model(model: stim.DetectorErrorModel, error: float, copies: int = 1) -> list[Any]:
    with tempfile.NamedTemporaryFile(suffix=".dem") as file:
        model.to_file(file.name)
        return split({"dem": file.name}, error, copies)


def print_coverage(name: str, points: list[Any], truth: float | None) -> None:
    mean = float(np.mean([point["per_shot"] for point in points]))
    truth = truth or mean
    low, high = (
        sum(p["per_shot_high"] < truth for p in points),
        sum(p["per_shot_low"] > truth for p in points),
    )
    seconds = np.percentile([point["splitting"]["cpu_seconds"] for point in points], [0, 50, 100]).round(1)
    print(
        f"{name}: {truth:.3e}, mean {mean:.3e}; of {len(points)}, {low} too low, {high} too high; "
        f"CPU s {seconds}"
    )


def circuit_of(arguments: argparse.Namespace) -> dict[str, Any]:
    return {
        "distance": arguments.distance,
        "p_bulk": 0.001,
        "p_seam": arguments.p_seam,
        "rounds_per_shot": "d",
    }


def coverage(arguments: argparse.Namespace) -> None:
    model = stim.DetectorErrorModel("\n".join(f"error(0.0045) {link}" for link in links_of(15)))
    print_coverage(
        "repetition code", split_model(model, arguments.error, arguments.copies), exact_rate(model)
    )
    print_coverage(
        f"d={arguments.distance}", split(circuit_of(arguments), arguments.error, arguments.copies), None
    )


def rare(arguments: argparse.Namespace) -> None:
    for seed in range(arguments.models):
        random = np.random.default_rng(seed)
        links, lines = links_of(13), []
        for link in links:
            lines.append(f"error({10 ** -(random.uniform(3, 9) if random.random() < 0.1 else 2.5)}) {link}")
        for _ in range(random.integers(1, 5)):
            size = random.integers(2, 7)
            first = random.integers(12 - size)
            burst = " ^ ".join(random.choice(links, size, replace=False))
            targets = burst if random.random() < 0.7 else f"D{first} D{first + size}"
            lines.append(f"error({10 ** -random.uniform(2.5, 2.2 * size)}) {targets}")
        model = stim.DetectorErrorModel("\n".join(lines))
        print_coverage(str(seed), split_model(model, arguments.error, arguments.copies), exact_rate(model))


def burst(arguments: argparse.Namespace) -> None:
    distance, chance, shots = arguments.distance, 1e-8, 2_000_000
    circuit = modular_memory(distance=distance, rounds=distance, p_bulk=0.0001, p_seam=0.001)
    code = circuit.detector_error_model(decompose_errors=True).flattened()
    chain = [str(error).split(" ", 1)[1] for error in code.shortest_graphlike_error()]
    targets = " ^ ".join(chain[: distance // 2])
    model = code + stim.DetectorErrorModel(f"error({chance}) {targets}")
    events, flips = circuit.compile_detector_sampler().sample(
        shots, separate_observables=True, bit_packed=True
    )
    for target in targets.replace(" ^", "").split():
        (events if target[0] == "D" else flips)[:, int(target[1:]) // 8] ^= 1 << int(target[1:]) % 8
    decoder = seamgrid.Decoder.from_detector_error_model(model, enable_correlations=True)
    errors = (decoder.decode_batch(events, bit_packed_shots=True) != flips).sum()
    own = split_model(code, arguments.error)[0]["per_shot"]
    points = split_model(model, arguments.error, arguments.copies)
    print_coverage(f"{own:.1e} without it, {errors} errors with it", points, own + chance * errors / shots)


def check_each(
    arguments: argparse.Namespace, key: str, case_of: Callable[[int], tuple[str, str, float]]
) -> None:
    """A seed's case is the text of the file for a workload's `key`, a rule and the true rate."""
    verdicts, ratios = Counter[str](), []
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.models):
        text, rule, truth = case_of(seed)
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_text(text)
            try:
                (point,) = split({key: file.name, "rule": rule}, arguments.error)
            except subprocess.CalledProcessError as refusal:
                verdicts["refused"] += 1
                print(seed, rule, "refused", refusal.stdout, flush=True)
                continue
        low, high = point["per_shot_low"], point["per_shot_high"]
        verdicts[verdict := "low" if high < truth else "high" if low > truth else "covers"] += 1
        ratios.append(point["per_shot"] / truth)
        seconds = point["splitting"]["cpu_seconds"]
        print(seed, rule, verdict, f"{truth:.2e} {ratios[-1]:.2f} {seconds:.1f} s", flush=True)
    print(dict(verdicts), "of the truth:", np.percentile(ratios, [0, 50, 100]).round(2))


def patches(arguments: argparse.Namespace) -> None:
    def case_of(seed: int) -> tuple[str, str, float]:
        codes, rule = random_patches.random_patches(seed)
        return random_patches.circuit_of(codes), rule, random_patches.exact_rate(codes, rule)

    check_each(arguments, "circuit", case_of)


def hidden(arguments: argparse.Namespace) -> None:
    def case_of(seed: int) -> tuple[str, str, float]:
        case = hidden_bursts.random_case(seed)
        return case.model(), "plain", case.exact_rate()

    check_each(arguments, "dem", case_of)


def cost(arguments: argparse.Namespace) -> None:
    (point,) = split(circuit_of(arguments), arguments.error)
    print({key: point[key] for key in ("d", "p_seam", "per_round", "splitting")})


def main() -> None:
    checks = {
        check.__name__: check for check in (agreement, repeats, coverage, rare, burst, patches, hidden, cost)
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("check", choices=checks)
    parser.add_argument("--error", type=float, default=0.1, help="max_relative_error")
    parser.add_argument("--count_error", type=float, default=0.02, help="the same, for the count of repeats")
    parser.add_argument("--point", type=int, default=11)
    parser.add_argument("--distance", type=int, default=21)
    parser.add_argument("--p_seam", type=float, default=0.01)
    parser.add_argument("--models", type=int, default=40)
    parser.add_argument("--first_seed", type=int, default=1000)
    parser.add_argument("--copies", type=int, default=100)
    parser.add_argument("--circuit", type=Path, nargs="*", default=[], help="named such as d=3,rounds=9.stim")
    arguments = parser.parse_args()
    checks[arguments.check](arguments)


if __name__ == "__main__":
    main()
