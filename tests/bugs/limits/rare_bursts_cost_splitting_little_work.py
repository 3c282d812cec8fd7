"""A thousand harmless rare bursts cost splitting at most 15 times the shots. CONTROL=1 has one."""

import itertools
import json
import os
import subprocess

from common import TMP

links = [" ".join(ends) for ends in itertools.pairwise(["L0", *(f"D{i}" for i in range(6)), ""])]
aside = [f"D{i}" for i in range(7, 53)]


def shots_decoded(harmless):
    """With one seed, that is the same on any number of cores."""
    bursts = [*itertools.islice(itertools.combinations(aside, 2), harmless), links[2:4]]
    lines = [f"error(1e-4) {edge}" for edge in links + aside]
    (TMP / "m.dem").write_text("\n".join(lines + ["error(1e-7) " + " ^ ".join(burst) for burst in bursts]))
    entry = 'dem = "m.dem"\nrule = "plain"\nestimator = "splitting"\nmax_relative_error = 0.25'
    (TMP / "w.toml").write_text(f'name = "c"\n[[streams]]\n{entry}\n')
    words = f"seamgrid sweep w.toml --out {harmless} --plots=false --seed 1"
    subprocess.run(words.split(), cwd=TMP, check=True, capture_output=True)
    (point,) = json.loads((TMP / f"{harmless}/report.json").read_text())["points"]
    return point["splitting"]["decoded"]


without, among = shots_decoded(0), shots_decoded(1 if os.environ.get("CONTROL") == "1" else 1000)
print(line := f"{among:,} shots are decoded, and {without:,} without those bursts")
assert among <= 15 * without, line
