"""A program compiles the blocks that a device takes joined, though each detector follows its own measurement.

CONTROL=1 lists a round's detectors together.
"""

import os

import stim

import seamgrid

CONTROL = os.environ.get("CONTROL") == "1"
D = 9
DATA = " ".join(map(str, range(D)))


def round_(*, is_first, has_heralds):
    lines = [f"X_ERROR(0.01) {DATA}"]
    n = D - 1 + D * has_heralds
    steps = [(f"HERALDED_ERASE(0.01) {q}", False) for q in range(D * has_heralds)]
    steps += [(f"MZZ(0.01) {q} {q + 1}", not is_first) for q in range(D - 1)]
    late = []
    for k, (step, compares) in enumerate(steps):
        at = k - n if CONTROL else -1
        lines.append(step)
        (late if CONTROL else lines).append(f"DETECTOR rec[{at}]" + f" rec[{at - n}]" * compares)
    return "\n".join(lines + late) + "\n"


refused = []
for has_heralds in (False, True):
    end = f"M(0.01) {DATA}\nOBSERVABLE_INCLUDE(0) rec[-1]\n"
    end += "\n".join(f"DETECTOR rec[{q - D}] rec[{q + 1 - D}] rec[{q + 1 - 2 * D}]" for q in range(D - 1))
    idle = 3 * round_(is_first=False, has_heralds=has_heralds)
    texts = {
        "start": f"R {DATA}\n" + round_(is_first=True, has_heralds=has_heralds) + idle,
        "idle": idle,
        "end": end,
    }
    seamgrid.Device(stim.Circuit("".join(texts.values())))
    try:
        blocks = {name: stim.Circuit(text) for name, text in texts.items()}
        seamgrid.Program(blocks, after={"start": ["idle"], "idle": ["idle", "end"]})
    except seamgrid.Error as error:
        refused.append(f"with{'' if has_heralds else 'out'} heralds: {error}")
assert not refused, refused
