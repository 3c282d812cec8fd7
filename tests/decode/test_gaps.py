"""Cluster gaps against docs/gap.md, through each interface, and what discarding by them gains."""

import itertools
import json
import os
import random
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import sinter
import stim
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

import seamgrid as sg
from decode_rule import RULES, Decoder, Slab, decode_slab, guided_weights, toggled
from harness import seamgrid
from model_rules import HERALDS, compile_graph
from seamgrid.circuits import error_model, modular_memory
from sweeping import SMALL, Sweep, bins
from variants import memory, with_erasure, with_per_qubit_noise, with_xzzx_bias, without_coordinates

TIMEOUT = 120


def shortest_odd_cycle(edges: list[tuple[tuple[int, int], int, bool]], vertices: int) -> float:
    """By SciPy, in two copies of the graph that odd edges join: from an end of each to its twin."""
    arcs = {
        (u % vertices + side * vertices, v % vertices + (side ^ is_odd) * vertices): slack + 1e-6
        for (u, v), slack, is_odd in sorted(edges, key=lambda edge: -edge[1])
        for side in (0, 1)
    }
    (starts, ends), lengths = zip(*arcs, strict=True), list(arcs.values())
    sources = np.unique([u for (u, _), _, is_odd in edges if is_odd]).astype(int)
    twofold = csr_array((lengths, (starts, ends)), (2 * vertices,) * 2)
    distances = shortest_path(twofold, "D", directed=False, indices=sources)
    return float(np.round(distances[np.arange(len(sources)), sources + vertices].min(initial=np.inf)))


def expected_gaps(decoder: Decoder, fired: set[int], rule: str, observables: int) -> list[float]:
    model, graph = decoder.model, decoder.model.graph
    whole = Slab(model, range(len(graph.starts) - 1))
    result = decode_slab(
        model, whole, "accurate" if rule == "ensemble" else rule, toggled(fired, model.likely)
    )
    if whole.guides is None:
        return [0] * observables
    weights = {}
    for part, guides in whole.guides.items():
        results = {guide: {edge for edge in result if graph.parts[edge[0]] == guide} for guide in guides}
        weights |= (
            guided_weights(decoder.model, whole, part, results)
            if guides
            else {edge: weight for edge, weight in model.weights.items() if graph.parts[edge[0]] == part}
        )
    heralds = {edge: weight for edge, weight in model.weights.items() if graph.parts[edge[0]] == HERALDS}
    reaches = whole.reaches | {edge[0]: weight for edge, weight in heralds.items() if edge in result}

    def slack(edge: tuple[int, int], weight: int) -> int:
        return max(0, weight - sum(reaches.get(end, 0) for end in edge))

    slacks = [
        (edge, 0 if edge in result else slack(edge, weight), graph.edges[edge][1])
        for edge, weight in (weights | heralds).items()
    ] + [(edge, slack(edge, weight), flipped) for edge, weight, flipped in graph.rivals]
    differing = result ^ model.likely ^ decoder.decode(fired, rule)
    return [
        0
        if sum(observable in graph.edges[edge][1] for edge in differing) % 2
        else shortest_odd_cycle(
            [(edge, its_slack, observable in flipped) for edge, its_slack, flipped in slacks],
            len(graph.parts) + 1,
        )
        for observable in range(observables)
    ]


def drawn_model(seed: int) -> stim.DetectorErrorModel:
    """With three observables anywhere, hubs, and likely, certain and very rare errors."""
    draw = random.Random(seed)
    width, rounds = draw.randint(3, 6), 6

    def piece(first: int) -> str:
        low, high = first + draw.randrange(width), min(first + draw.randrange(2 * width), rounds * width - 1)
        flips = "".join(
            f" L{i}" for i in range(3) if random.Random(f"{seed} {low + high} {i}").random() < 0.2
        )
        return f"D{low}" if draw.random() < 0.2 else f"D{low} D{high}{flips}" if low != high else f"D{low}"

    lines = ["logical_observable L2"]
    for detector in range(rounds * width):
        time, x = divmod(detector, width)
        lines.append(f"detector({x}, {time}) D{detector}")
        lines.append(f"error(0.02) D{detector}" + (f" D{detector - 1}" if x else ""))
        p = draw.choice([0.001, 0.01, 0.02, 0.05, 0.1] + [0.7, 1, 1e-40] * (seed % 2))
        lines.append(f"error({p}) " + " ^ ".join(piece(time * width) for _ in range(draw.randint(1, 2))))
    return stim.DetectorErrorModel("\n".join(lines))


def torus(size: int) -> stim.DetectorErrorModel:
    return stim.DetectorErrorModel(
        "".join(
            f"error(0.03) D{size * y + x} D{size * y + (x + 1) % size}{' L0' * (x == 0)}\n"
            f"error(0.06) D{size * y + x} D{size * ((y + 1) % size) + x}{' L1' * (y == 2)}\n"
            for x in range(size)
            for y in range(size)
        )
    )


def seam(distance: int, rounds: int, basis: str = "Z") -> stim.DetectorErrorModel:
    return error_model(modular_memory(distance=distance, rounds=rounds, p_bulk=0.004, basis=basis))


HUB = "".join(f"error(0.05) D{d} D{d + 1}\nerror(0.002) D{d} D41\n" for d in range(40))
MODELS: dict[str, Callable[[], stim.DetectorErrorModel]] = {
    "seam": lambda: seam(5, 7),
    "across the seam": lambda: seam(3, 14, "X"),
    "quiet": lambda: error_model(memory(3, 0.0005, rounds=3)),
    "per qubit": lambda: error_model(with_per_qubit_noise(memory(5, 0.006, rounds=4))),
    "biased": lambda: error_model(with_xzzx_bias(memory(3, 0.01, rounds=5), 100)),
    "erasure": lambda: error_model(with_erasure(memory(3, 0.005, rounds=5), 0.03)),
    "no coordinates": lambda: error_model(without_coordinates(memory(3, 0.01, rounds=9))),
    "torus": lambda: torus(6),
    "hub": lambda: stim.DetectorErrorModel(f"{HUB}error(0.05) D0 L0\nerror(0.05) D40"),
    "distance 2": lambda: error_model(memory(2, 0.02, rounds=9)),
    "rival alone": lambda: stim.DetectorErrorModel("error(0.3) D0\nerror(0.1) D0 L0\nerror(0.2) D0 D1"),
    "herald's rival": lambda: stim.DetectorErrorModel("error(0.4) D0 L0\nerror(0.1) D0"),
    "no cycle": lambda: stim.DetectorErrorModel("error(0.1) D0 L0\nerror(0.1) D0 D1\nlogical_observable L1"),
    **{f"drawn {seed}": lambda seed=seed: drawn_model(seed) for seed in range(8)},
}


def check(dem: stim.DetectorErrorModel, shots: np.ndarray, window: tuple[int, int] | None = None) -> None:
    graph, model = compile_graph(dem), sg.Model.from_detector_error_model(dem)
    if window:
        graph.window, model = window, model.with_window(core=window[0], buffer=window[1])
    written = Decoder(graph)
    for rule in RULES:
        decoder = sg.Decoder(model, rule=rule)
        predictions, gaps = decoder.decode_batch(shots, return_gaps=True)
        assert np.array_equal(predictions, decoder.decode_batch(shots))
        fired = [set(np.flatnonzero(shot).tolist()) for shot in shots]
        assert gaps.tolist() == [expected_gaps(written, f, rule, dem.num_observables) for f in fired], rule


@pytest.mark.parametrize("name", MODELS)
def test_gaps_are_the_shortest_odd_cycles(name: str) -> None:
    dem = MODELS[name]()
    check(dem, dem.compile_sampler(seed=1).sample(8)[0])


def test_a_gap_past_sixteen_bits_is_finite() -> None:
    chain = "".join(f"error(0.01) D{d} D{d + 1}\n" for d in range(2100))
    decoder = sg.Decoder(f"error(0.01) D0 L0\n{chain}error(0.01) D2100")
    assert decoder.decode_batch(np.zeros((1, 2101), bool), return_gaps=True)[1].tolist() == [[65534]]


def test_a_prediction_that_the_windows_change_has_no_gap() -> None:
    dem = seam(3, 12)
    shots = dem.compile_sampler(seed=1).sample(2000)[0]
    short = sg.Decoder(sg.Model.from_detector_error_model(dem).with_window(core=2, buffer=1))
    changed = (short.decode_batch(shots) != sg.Decoder(dem).decode_batch(shots)).any(axis=1)
    assert changed.sum() > 5
    assert not short.decode_batch(shots[changed], return_gaps=True)[1].any()
    check(dem, np.concatenate([shots[changed][:3], shots[:5]]), window=(2, 1))


def test_a_shot_that_needs_the_last_resort_has_no_gap() -> None:
    ring = "".join(f"error(0.1) D{d} D{(d + 1) % 5}{' L0' * (d == 0)}\n" for d in range(5))
    check(stim.DetectorErrorModel(f"{ring}error(1e-60) D2"), np.arange(32)[:, None] >> np.arange(5) & 1)


def test_discarding_a_tenth_leaves_under_a_third_of_the_errors() -> None:
    circuit = modular_memory(distance=15, rounds=30, p_bulk=0.001, p_seam=0.1)
    shots, truth = circuit.compile_detector_sampler(seed=1).sample(
        20_000, separate_observables=True, bit_packed=True
    )
    predictions, gaps = sg.Decoder(circuit).decode_batch(shots, bit_packed_shots=True, return_gaps=True)
    is_wrong = (predictions != truth)[np.argsort(gaps[:, 0], kind="stable"), 0]
    assert is_wrong.sum() > 400
    assert is_wrong[2000:].sum() < is_wrong.sum() / 3


def test_each_way_to_decode_a_file_gives_the_same_gaps(tmp_path: Path, cluster_file: Path) -> None:
    dem = seam(5, 9)
    shots = dem.compile_sampler(seed=2).sample(300)[0]
    dem.to_file(tmp_path / "model.dem")
    stim.write_shot_data_file(
        data=shots, path=tmp_path / "shots", format="b8", num_detectors=dem.num_detectors
    )
    gaps = sg.Decoder(dem).decode_batch(shots, return_gaps=True)[1]
    files = ["--dem", tmp_path / "model.dem", "--in", tmp_path / "shots", "--gaps_out", tmp_path / "gaps"]
    ways = [["--threads", 3], ["--reference"], ["--grid", "1x1x2"], ["--cluster", cluster_file]]
    for flags, simd in [*((way, "") for way in ways), ([], "portable"), ([], "avx2")]:
        seamgrid("predict", *files, *flags, env=os.environ | ({"SEAMGRID_SIMD": simd} if simd else {}))
        assert np.array_equal(np.loadtxt(tmp_path / "gaps", ndmin=2), gaps), (flags, simd)
    refused = seamgrid("predict", *files, "--out", tmp_path / "gaps", check=False)
    assert "would overwrite" in refused.stderr


def test_a_consumer_has_the_gaps_of_the_shots_that_it_reads_whole(cluster_file: Path) -> None:
    circuit = modular_memory(distance=3, rounds=40, p_bulk=0.003, p_seam=0.03)
    shots = circuit.compile_detector_sampler(seed=1).sample(30)
    model = sg.Model.from_stim_circuit(circuit).with_window(core=8, buffer=3)
    gaps = sg.Decoder(model, rule="accurate").decode_batch(shots, return_gaps=True)[1]
    client = sg.Cluster(cluster_file)
    producer = client.open_producer("gaps", model, rule="accurate")
    producer.append(shots[0, : model.first_detector(20)])
    producer.flush(TIMEOUT)
    with client.open_consumer("gaps") as earlier:
        first = earlier.read(TIMEOUT)
        assert first is not None
        assert first.gaps is None
        earlier.confirm(first)
    producer.append(shots.reshape(-1)[model.first_detector(20) :])
    producer.close(TIMEOUT)

    consumer = client.open_consumer("gaps", gaps=True)
    read = [part.gaps for part in iter(lambda: consumer.read(TIMEOUT), None) if part.completes_shot]
    consumer = client.open_consumer("gaps", gaps=True)
    in_batches = np.concatenate([batch.gaps for batch in iter(lambda: consumer.read_shots(TIMEOUT), None)])
    gaps[0] = np.nan
    assert np.array_equal(read, gaps, equal_nan=True)
    assert np.array_equal(in_batches, gaps, equal_nan=True)
    client.delete_stream("gaps")


def test_gaps_come_after_weights_and_from_check_matrices() -> None:
    matching = sg.Matching([[1, 1, 0], [0, 1, 1]], faults_matrix=[[1, 0, 0]])
    predictions, weights, gaps = matching.decode_batch(
        [[0, 0], [1, 0]], return_weights=True, return_gaps=True
    )
    assert (predictions.tolist(), weights.tolist()) == ([[0], [1]], [0, 1])
    assert gaps[0, 0] == 3 * 32 > gaps[1, 0] > 0
    assert matching.decode_batch(np.zeros((0, 2), np.uint8), return_gaps=True)[1].shape == (0, 1)


def test_shots_past_the_limit_are_refused() -> None:
    decoder = sg.Decoder(memory(3, 0.001, rounds=200_000))
    with pytest.raises(sg.Error, match="gaps need shots of at most 1048576 detectors"):
        decoder.decode_batch(np.zeros((1, decoder.num_detectors), np.uint8), return_gaps=True)


def test_a_sweep_counts_its_shots_by_their_gaps(tmp_path: Path) -> None:
    """Points of one and of several windows, counted in the process and through streams."""
    point = {"distance": 3, "p_bulk": 0.003, "p_seam": 0.05, "rounds_per_shot": 10, "max_shots": 10_000}
    windows = {"whole": {}, "windowed": {"core": 2, "buffer": 1}}
    entries = [
        {**point, **window, "gaps": True, "logged": logged, "metadata": {"path": f"{name} {logged}"}}
        for name, window in windows.items()
        for logged in (False, True)
    ]
    sweep = Sweep(tmp_path, *entries, {**point, "metadata": {"path": "without"}}, seed=1)
    sweep.run(None)
    assert "discarding up to 10%" in sweep.printed
    assert (sweep.out / "analysis" / "against_discards.pdf").exists()
    rows = {row.json_metadata["path"]: row for row in sweep.stats()}
    assert not bins(rows.pop("without"))

    circuit = modular_memory(distance=3, rounds=10, p_bulk=0.003, p_seam=0.05)
    shots, truth = circuit.compile_detector_sampler(seed=1).sample(100_000, separate_observables=True)
    for path, row in rows.items():
        model = sg.Model.from_stim_circuit(circuit).with_window(**windows[path.split()[0]])
        predictions, gaps = sg.Decoder(model).decode_batch(shots, return_gaps=True)
        assert sum(bins(row).values()) == row.shots == 10_000
        assert sum(count for key, count in bins(row).items() if key[0] == "E") == row.errors
        for letter, cut in itertools.product("CE", (1, 8, 16, 32)):
            share = np.mean((gaps < cut) & ((predictions != truth) == (letter == "E")))
            counted = sum(n for key, n in bins(row).items() if key[0] == letter and int(key[1:]) < cut)
            assert abs(counted - share * row.shots) < 5 * np.sqrt(share * row.shots + 1), (path, letter, cut)

    # A second run adds to the bins, and the analysis reads them.
    sweep = Sweep(tmp_path, {**entries[0], "max_shots": 15_000}, seed=1)
    sweep.run(None)
    (row,) = (row for row in sweep.stats() if row.shots == 15_000)
    assert not bins(rows["whole False"]) - bins(row)
    curves = json.loads(seamgrid("analyze", sweep.out, "--json").stdout)["discards"]
    (cuts,) = (curve["cuts"] for curve in curves if "whole False" in curve["of"])
    assert (cuts[0]["discarded"], cuts[0]["shots"], cuts[0]["errors"]) == (0, 15_000, row.errors)
    for cut in cuts:
        kept = {key: n for key, n in bins(row).items() if int(key[1:]) >= cut["least_gap"]}
        assert cut["errors"] == sum(n for key, n in kept.items() if key[0] == "E")
        assert cut["discarded"] == pytest.approx(1 - sum(kept.values()) / 15_000)


def test_a_job_counts_the_same_gaps_as_a_sweep(tmp_path: Path, cluster_file: Path) -> None:
    point = {**SMALL, "gaps": True, "max_shots": 2000}
    sweep = Sweep(tmp_path, point, {**point, "distance": 4, "logged": True}, seed=1)
    sweep.run(None)
    job = seamgrid("submit", sweep.workload, "--cluster", cluster_file).stdout.split()[-1]
    for verb in (["wait"], ["fetch", "--out", tmp_path / "job"], ["delete"]):
        seamgrid("job", verb[0], job, *verb[1:], "--cluster", cluster_file)
    fetched = sinter.read_stats_from_csv_files(tmp_path / "job" / "stats.csv")
    expected = {row.strong_id: row.custom_counts for row in sweep.stats()}
    assert [bins(row).total() for row in sweep.stats()] == [2000, 2000]
    assert {row.strong_id: row.custom_counts for row in fetched} == expected


def test_a_sweep_refuses_gaps_for_endless_shots(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {**SMALL, "rounds_per_shot": 0, "gaps": True}, seconds=1)
    assert "an endless shot has no gap" in seamgrid("sweep", sweep.workload, "--check", check=False).stderr
