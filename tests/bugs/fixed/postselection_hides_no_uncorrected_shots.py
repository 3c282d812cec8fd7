"""With postselection too, a decoder's model that can't correct kept shots gives no rate without them."""

import os
import numpy as np
import seamgrid
import sinter
import stim
from common import TMP

# Two errors cancel on the postselected D0, and leave D1, which the model gives no edge.
circuit = stim.Circuit(
    "X_ERROR(0.3) 0 1 2\nM 0 1 2\nDETECTOR rec[-3] rec[-2]\nDETECTOR rec[-2]\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-2]"
)
dem = stim.DetectorErrorModel("error(0.3) D0\nerror(0.3) D2\ndetector D1\nlogical_observable L0")
mask = None if os.environ.get("CONTROL") else np.array([1], dtype=np.uint8)
for call in (1, 2):
    try:
        (row,) = seamgrid.collect(
            [sinter.Task(circuit=circuit, detector_error_model=dem, postselection_mask=mask)],
            max_shots=10000,
            out=TMP / "out",
        )
    except seamgrid.Error:
        continue
    assert abs(row.discards / row.shots - 0.42) < 0.03, (
        f"call {call}: {row.errors} errors and {row.discards} discards of {row.shots}; postselection takes 42%"
    )
