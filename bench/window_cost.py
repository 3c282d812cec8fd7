#!/usr/bin/env python3
"""What windows cost in accuracy: logical errors on the same shots with several buffers, and with no windows.

.venv/bin/python bench/window_cost.py --distance 9 --p_bulk 0.001 --p_seam 0.02 --shots 1000000
"""

import argparse
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from seamgrid import Decoder, Model
from seamgrid.circuits import modular_memory

BATCH_SHOTS = 10_000


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--distance", type=int, default=9)
    parser.add_argument("--p_bulk", type=float, default=0.001)
    parser.add_argument("--p_seam", type=float, default=0.02)
    parser.add_argument(
        "--shots", type=int, default=200_000, help=f"rounded up to a multiple of {BATCH_SHOTS}"
    )
    parser.add_argument("--rule", help="by default, correlated")
    parser.add_argument("--basis", default="Z")
    parser.add_argument("--threads", type=int, default=4)
    args = parser.parse_args()

    d = args.distance
    device = {"distance": d, "p_bulk": args.p_bulk, "p_seam": args.p_seam, "basis": args.basis}
    core = Model.from_stim_circuit(modular_memory(rounds=9, **device)).core
    circuit = modular_memory(rounds=3 * core, **device)
    model = Model.from_stim_circuit(circuit)
    models = {
        "whole shots": model.with_window(core=0),
        f"buffer {2 * model.buffer}": model.with_window(buffer=2 * model.buffer),
        f"buffer {model.buffer} (default)": model,
        f"buffer {model.buffer // 2}": model.with_window(buffer=model.buffer // 2),
    }
    decoders = [Decoder(each, rule=args.rule) for each in models.values()]
    sampler = circuit.compile_detector_sampler()
    errors = np.zeros(len(decoders), int)
    batches = range(0, args.shots, BATCH_SHOTS)
    with ThreadPoolExecutor(args.threads) as pool:
        for _ in batches:
            events, flips = sampler.sample(BATCH_SHOTS, separate_observables=True, bit_packed=True)
            jobs = [pool.submit(decoder.decode_batch, events, bit_packed_shots=True) for decoder in decoders]
            errors += [np.sum(job.result() != flips) for job in jobs]
    print(
        f"logical errors in {len(batches) * BATCH_SHOTS} shots of {model.rounds} rounds, core {model.core}:"
    )
    for name, count in zip(models, errors, strict=True):
        print(f"  {name}: {count}")


if __name__ == "__main__":
    main()
