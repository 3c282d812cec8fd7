"""An endless soft shot outlasts a leak of 3,000 rounds, as a whole one does, or is refused.

CONTROL=1 leaks for 200.
"""

import os

import numpy as np
import stim

import seamgrid

ROUNDS, CHECKS, FIRST = 6000, 8, 1000
last = FIRST + (200 if os.environ.get("CONTROL") == "1" else 3000)
noise = {"before_round_data_depolarization": 0.01, "before_measure_flip_probability": 0.003}
circuit = stim.Circuit.generated("repetition_code:memory", distance=CHECKS + 1, rounds=ROUNDS, **noise)
results = np.zeros((ROUNDS, CHECKS), bool)
data = np.zeros(CHECKS + 1, bool)
data[2:5] = True  # Three errors, just as check 4 leaks.
results[FIRST:] = data[:-1] ^ data[1:]
results[FIRST:last, 4] = np.random.default_rng(1).random(last - FIRST) < 0.5
bits = np.append(results, data)
chances = np.full(bits.shape, 0.003)
chances[FIRST * CHECKS + 4 : last * CHECKS : CHECKS] = 0.5


def is_wrong(**windows):
    device = seamgrid.Device(circuit, soft_readout=True, **windows)
    device.end_shot(bits, flip_probabilities=chances)
    device.close()
    return list(device)[-1].observables[0]


if is_wrong(core=0):
    raise RuntimeError("the whole shot is wrong too")
try:
    wrong = is_wrong(rounds_per_shot=seamgrid.ENDLESS)
except seamgrid.Error as error:
    assert last - FIRST > 256 and "leaked" in str(error), error
else:
    assert not wrong, "the windows make a logical error that the whole shot doesn't"
