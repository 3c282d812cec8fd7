"""A shot that c689fd7a began under `with_noise`, resumed with that same noise, ends rightly. CONTROL=1 has no `with_noise`."""

import os
import subprocess

from nodes import Nodes

nodes = Nodes(1)
CONTROL = os.environ.get("CONTROL") == "1"
KIND = "color_code:memory_xyz"
START = f"""
import numpy as np, seamgrid, stim
c = stim.Circuit.generated({KIND!r}, distance=3, rounds=39, after_clifford_depolarization=0.001,
    before_measure_flip_probability=0.001, after_reset_flip_probability=0.001, before_round_data_depolarization=0.001)
at = max((i for i, step in enumerate(c) if step.name == "REPEAT"), key=lambda i: c[i].repeat_count)
body, passes = c[at].body_copy(), c[at].repeat_count
blocks = dict(start=c[:at] + body * (passes % 3), idle=body * 3, end=c[at + 1 :])
order = ["start", *["idle"] * (passes // 3), "end"]
program = seamgrid.Program(blocks, after=dict(start=["idle"], idle=["idle", "end"]))
if not {CONTROL}:
    program = program.with_noise(dict((name, stim.Circuit(str(each).replace("0.001", "0.0011"))) for name, each in blocks.items()))
cluster = seamgrid.Cluster({str(nodes.file)!r})
bits = c.compile_sampler(seed=1).sample(500)
cuts = np.cumsum([blocks[name].num_measurements for name in order])[:-1]
shots = [list(zip(order, np.split(shot, cuts))) for shot in bits]
def finish(run, calls):
    for call in calls[run.position[1] :]:
        run.append(*call)
    return next(int(each.observables[0]) for each in run if each.completes_shot)
print(*(finish(program.open(), calls) for calls in shots))
"""
BEGIN = """
for n, calls in enumerate(shots):
    run = cluster.open_program(f"s{n}", program)
    for call in calls[:-2]:
        run.append(*call)
    run.flush(), run.read(), run.confirm(b""), run.flush()
print(*c.compile_m2d_converter(skip_reference_sample=True).convert(measurements=bits, separate_observables=True)[1][:, 0] * 1)
"""
END = """print(*(finish(cluster.open_program(f"s{n}", program), calls) for n, calls in enumerate(shots)))"""
old, truth, new, mixed = (
    line.split()
    for python, rest in zip(nodes.before_and_after_an_upgrade(), (BEGIN, END), strict=True)
    for line in subprocess.check_output([python, "-c", START + rest], text=True).splitlines()
)
wrong = [n for n in range(len(truth)) if old[n] == new[n] == truth[n] != mixed[n]]
assert not wrong, (
    f"{len(wrong)} of {len(truth)} shots are wrong, though each release alone gets them right: {wrong}"
)
