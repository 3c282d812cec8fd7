"""Shots that a program of c689fd7a stored give the outcomes that it gave. CONTROL=1 has a surface code."""

import os
import subprocess
import sys

from nodes import Nodes

nodes = Nodes(1)
KIND = "surface_code:rotated_memory_z" if os.environ.get("CONTROL") == "1" else "color_code:memory_xyz"
START = f"""
import sys, numpy as np, seamgrid, stim
c = stim.Circuit.generated({KIND!r}, distance=3, rounds=39, after_clifford_depolarization=0.001,
    before_measure_flip_probability=0.001, after_reset_flip_probability=0.001, before_round_data_depolarization=0.001)
at = max((i for i, step in enumerate(c) if step.name == "REPEAT"), key=lambda i: c[i].repeat_count)
body, passes = c[at].body_copy(), c[at].repeat_count
blocks = dict(start=c[:at] + body * (passes % 3), idle=body * 3, end=c[at + 1 :])
order = ["start", *["idle"] * (passes // 3), "end"]
program = seamgrid.Program(blocks, after=dict(start=["idle"], idle=["idle", "end"]))
word = dict(is_same_program=True) if sys.executable == {sys.executable!r} else dict()
run = seamgrid.Cluster({str(nodes.file)!r}).open_program("own", program, **word)
"""
WRITE = """
stored, run = run, program.open()
for shot in c.compile_sampler(seed=1).sample(1000):
    for call in zip(order, np.split(shot, np.cumsum([blocks[name].num_measurements for name in order])[:-1])):
        stored.append(*call), run.append(*call)
stored.flush()
"""
READ = "run.close(); print(*(int(each.observables[0]) for each in run if each.completes_shot))"
old, new = (
    subprocess.check_output([python, "-c", START + middle + READ], text=True).split()
    for python, middle in zip(nodes.before_and_after_an_upgrade(), (WRITE, ""), strict=True)
)
changed = sum(a != b for a, b in zip(old, new, strict=True))
assert changed == 0, f"{changed} of {len(old)} stored shots have another outcome"
