#!/usr/bin/env python3
"""Errors against CPU time across a 10% seam, for each rule and its peers on the same fresh shots.

.venv/bin/python bench/frontier.py 15:0.003 25:0.003 >frontier.jsonl
.venv/bin/python bench/frontier.py 7:0.003:7 --tesseract >>frontier.jsonl  # pip install tesseract-decoder
.venv/bin/python bench/frontier.py --plot docs/frontier.png <frontier.jsonl

The decoders take each batch of shots in turn, so that a busy machine slows them alike.
"""

import argparse
import json
import multiprocessing
import sys
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import pymatching
import stim

import seamgrid
from seamgrid._core import RULES
from seamgrid.circuits import error_model, modular_memory

PEER = "correlated PyMatching"
BATCH_DETECTORS = 10_000_000

#: Of the current point. The workers inherit them.
decoders: dict[str, Callable[[np.ndarray], np.ndarray]] = {}


def tesseract_for(dem: stim.DetectorErrorModel) -> Callable[[np.ndarray], np.ndarray]:
    from tesseract_decoder import tesseract, utils

    orders = utils.build_det_orders(dem, 8)
    decoder = tesseract.TesseractConfig(dem=dem, det_beam=8, det_orders=orders).compile_decoder()
    unpack = partial(np.unpackbits, count=dem.num_detectors, bitorder="little")
    return lambda events: np.array([decoder.decode(unpack(shot).astype(bool)) for shot in events])


def decode_batch(circuit: stim.Circuit, shots: int) -> list[tuple[int, float]]:
    """Each decoder's errors and seconds."""
    events, flips = circuit.compile_detector_sampler().sample(
        shots, separate_observables=True, bit_packed=True
    )
    results = []
    for decode in decoders.values():
        decode(events[:1])
        start = time.process_time()
        results.append((int((decode(events) != flips).sum()), time.process_time() - start))
    return results


def measure(point: str, args: argparse.Namespace) -> dict[str, object]:
    distance, p_bulk, *given = point.split(":")
    device = {
        "distance": int(distance),
        "p_bulk": float(p_bulk),
        "rounds": int(given[0]) if given else 2 * int(distance),
    }
    circuit = modular_memory(**device)
    dem, packed = error_model(circuit), {"bit_packed_shots": True, "bit_packed_predictions": True}
    model = seamgrid.Model.from_detector_error_model(dem)
    for rule in RULES:
        decoders[rule] = partial(seamgrid.Decoder(model, rule=rule).decode_batch, **packed)
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    for name in ("PyMatching", PEER):
        decoders[name] = partial(matching.decode_batch, enable_correlations=name == PEER, **packed)
    if args.tesseract:
        decoders["Tesseract"] = tesseract_for(circuit.detector_error_model())
    for name in args.without:
        del decoders[name]
    decode_batch(circuit, 2)

    batch = 100 if args.tesseract else BATCH_DETECTORS // dem.num_detectors + 10
    shots, totals = 0, np.zeros((len(decoders), 2))
    with multiprocessing.get_context("fork").Pool(args.jobs) as pool:
        while totals[list(decoders).index(PEER), 0] < args.errors:
            totals += np.sum(pool.map(partial(decode_batch, circuit), [batch] * args.jobs), axis=0)
            shots += batch * args.jobs
    results = {
        name: [int(errors), round(1e6 * seconds / shots, 1)]
        for name, (errors, seconds) in zip(decoders, totals, strict=True)
    }
    return device | {"shots": shots, "errors_and_us": results}


def plot(path: str) -> None:
    from matplotlib.figure import Figure

    points = [json.loads(line) for line in sys.stdin]
    figure = Figure(figsize=(4 * len(points), 3.6), layout="constrained")
    for axes, point in zip(figure.subplots(1, len(points), squeeze=False)[0], points, strict=True):
        for name, (errors, us) in point["errors_and_us"].items():
            rate, spread = errors / point["shots"], errors**0.5 / point["shots"]
            label = name if point is points[0] else None
            axes.errorbar(us, 100 * rate, 100 * spread, fmt="o" if name in RULES else "s", label=label)
        title = f"d={point['distance']}, {point['rounds']} rounds, {point['p_bulk']:.1%} bulk"
        axes.set(xscale="log", xlabel="µs a shot", ylabel="Wrong shots, %", ylim=0, title=title)
    figure.axes[0].legend(loc="lower left", ncols=2, fontsize="x-small")
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("points", nargs="*", help="DISTANCE:P_BULK, and :ROUNDS unless those are 2d")
    parser.add_argument("--errors", type=int, default=300, help=f"a point ends once {PEER} has so many")
    parser.add_argument("--tesseract", action="store_true", help="with a beam of 8 and 8 orders")
    parser.add_argument("--without", nargs="+", default=[], metavar="DECODER")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--plot", metavar="FILE", help="draw the results on standard input")
    args = parser.parse_args()
    for point in args.points:
        print(json.dumps(measure(point, args)), flush=True)
    if args.plot:
        plot(args.plot)


if __name__ == "__main__":
    main()
