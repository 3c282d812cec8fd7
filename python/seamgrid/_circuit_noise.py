"""Prints the noise of the circuit on standard input, for a sweep whose decoder has an error model of its own.

src/sweep/devices/model_cache.cc reads it. The circuit's errors need not be graph-like.
"""

import sys

import stim

from seamgrid._exact_noise import exact_noise
from seamgrid.circuits import _whole_errors


def main() -> None:
    try:
        circuit = stim.Circuit(sys.stdin.buffer.read().decode("utf-8-sig"))
        print(f"# {circuit.num_detectors} detectors and {circuit.num_observables} observables")
        print(exact_noise(circuit) or _whole_errors(circuit))
    except (ValueError, IndexError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
