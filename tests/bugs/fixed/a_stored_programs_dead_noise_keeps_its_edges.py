"""A program that 0.3.0 ran under `with_noise` of a dead check keeps its edges when it resumes with that noise.

CONTROL=1 gives the check a chance of 0.2.
"""

import textwrap

from release_lab import CONTROL, FOURTH, NEW, TMP, Lab, subprocess

CLIENT = """
    import sys, numpy as np, stim, seamgrid
    def blocks_of(chance):
        code = stim.Circuit.generated("repetition_code:memory", distance=5, rounds=201,
            before_round_data_depolarization=0.01, before_measure_flip_probability=0.005)
        circuit = stim.Circuit(str(code).replace("MR ", f"X_ERROR({chance}) 3 \\n MR "))
        at = next(k for k, step in enumerate(circuit) if step.name == "REPEAT")
        return {"start": circuit[:at], "idle": circuit[at].body_copy() * 2, "end": circuit[at + 1 :]}
    file, name, until, chance = sys.argv[1], sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
    order, dead = ["start", *["idle"] * 100, "end"], blocks_of(chance)
    program = seamgrid.Program(blocks_of(0.001), after={"start": ["idle"], "idle": ["idle", "end"]}, core=50, buffer=200)
    word = {"is_same_program": True} if (name, until) == ("resumed", 200) else {}
    run = seamgrid.Cluster(file).open_program(name, program.with_noise(dead), **word)
    bits = sum((dead[each] for each in order), stim.Circuit()).compile_sampler(seed=1).sample(200)
    cuts = np.cumsum([dead[each].num_measurements for each in order])[:-1]
    for shot in bits[run.position.shot : until]:
        for each, piece in zip(order, np.split(shot, cuts)):
            run.append(each, piece)
    run.flush()
    if until == 200:
        run.close()
        for update in run:
            print(update.shot, update.edges.tolist())
"""
lab = Lab(1, release=FOURTH)


def edges(release, name, until):
    words = [
        release / "python",
        "-c",
        textwrap.dedent(CLIENT),
        lab.file,
        name,
        until,
        0.2 if CONTROL else 0.45,
    ]
    shots = {}
    for line in subprocess.check_output(list(map(str, words)), text=True, cwd=TMP, timeout=200).splitlines():
        shot, found = line.split(" ", 1)
        shots.setdefault(int(shot), []).extend(eval(found))
    return shots


lab.start(0)
assert lab.serve(release=FOURTH)
wanted = edges(FOURTH, "whole", 200)
edges(FOURTH, "resumed", 100)
lab.stop(0)
lab.start(0, release=NEW)
assert lab.serve() and lab.upgraded()
got = edges(NEW, "resumed", 200)
other = [shot for shot in wanted if sorted(got[shot]) != sorted(wanted[shot])]
assert not other, f"{len(other)} shots have other edges, from shot {other[0]} on"
