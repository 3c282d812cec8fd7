"""`collect` takes `seamgrid-ensemble-2` with `custom_decoders=seamgrid.sinter.decoders()`, as c689fd7a did.

CONTROL=1 names `seamgrid-accurate-2`.
"""

import os

import sinter
import stim

import seamgrid
import seamgrid.sinter

name = "seamgrid-accurate-2" if os.environ.get("CONTROL") == "1" else "seamgrid-ensemble-2"
circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=3, rounds=3, after_clifford_depolarization=0.004
)
try:
    (row,) = seamgrid.collect(
        [sinter.Task(circuit=circuit)],
        decoders=[name],
        custom_decoders=seamgrid.sinter.decoders(),
        max_shots=1000,
    )
    result = row.decoder, row.shots
except seamgrid.Error as error:
    result = error
assert result == (name, 1000), result
