"""Stores models as the release that runs this compiles them. Run it from `tests`, with that on PYTHONPATH.

python stored/models-v2/make_models.py stored/models-v2/models.npz   # f6cc9c6
python stored/models-v2/make_models.py stored/models-v1/phases.npz phases   # e471366
python stored/models-v2/make_models.py stored/models-v2/odd.npz NAMES   # f6cc9c6, with those of ODD
"""

import sys

import numpy as np

import seamgrid as sg
from phased_circuits import CHANGED, ODD, UNCHANGED

arrays = {}
for name in sys.argv[2:] or CHANGED | UNCHANGED:
    make, core = (CHANGED | UNCHANGED).get(name, (None, None))
    text = str(make()) if make else ODD[name]
    model = sg.Model.from_detector_error_model(text)
    model = model if core is None else model.with_window(core=core)
    arrays[f"{name}.dem"] = np.frombuffer(text.encode(), np.uint8)
    arrays[f"{name}.model"] = np.frombuffer(model.__getstate__(), np.uint8)
np.savez_compressed(sys.argv[1], **arrays)
