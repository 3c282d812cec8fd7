"""Stim's X memory of distance 2 compiles as a program with blocks of two rounds. CONTROL=1 is the Z memory."""

import os

import stim

import seamgrid

task = "surface_code:rotated_memory_" + ("z" if os.environ.get("CONTROL") == "1" else "x")
noise = {"after_clifford_depolarization": 0.001, "before_measure_flip_probability": 0.001}
circuit, refusal = stim.Circuit.generated(task, distance=2, rounds=9, **noise), None
at = next(k for k, step in enumerate(circuit) if step.name == "REPEAT")
blocks = {"start": circuit[:at], "idle": circuit[at].body_copy() * 2, "end": circuit[at + 1 :]}
try:
    seamgrid.Program(blocks, after={"start": ["idle"], "idle": ["idle", "end"]})
except seamgrid.Error as error:
    refusal = error
assert refusal is None, refusal
