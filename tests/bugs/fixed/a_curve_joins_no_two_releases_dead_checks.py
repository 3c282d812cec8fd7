"""c689fd7a's union-find rows of circuits with a dead check share no curve with this release's matched rows.

CONTROL=1 runs every distance with this release.
"""

import json

import stim
from common import TMP
from release_lab import CONTROL, FOURTH, NEW, run


def sweep(release, distances, out):
    for d in distances:
        code = stim.Circuit.generated(
            "repetition_code:memory",
            distance=d,
            rounds=100,
            after_clifford_depolarization=0.004,
            before_measure_flip_probability=0.002,
        )
        (TMP / f"d={d}.stim").write_text(str(code).replace("MR ", "X_ERROR(0.5) 5 \n MR "))
    files = json.dumps([f"d={d}.stim" for d in distances])
    (TMP / "w.toml").write_text(f'[[streams]]\ncircuit = {files}\nmetadata = "auto"\nmax_errors = 100\n')
    run(release, "sweep", "w.toml", "--out", out)
    fits = json.loads(run(NEW, "analyze", out, "--json").stdout)["suppression"]
    return [(fit["of"], fit["code_distances"], round(fit["value"], 1)) for fit in fits]


sweep(NEW if CONTROL else FOURTH, [5], "mixed")
mixed, (true,) = sweep(NEW, [7], "mixed"), sweep(NEW, [5, 7], "true")
assert all(fit[2] < 2 * true[2] for fit in mixed), f"the fit is {mixed}, where one release gives {true}"
