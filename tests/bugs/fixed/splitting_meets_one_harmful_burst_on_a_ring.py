"""Splitting meets the one burst that causes most failures, though the code has no boundary."""

import itertools
import json
import os
from common import TMP, sweep

links = [f"D{i} D{(i + 1) % 11}" + " L0" * (i == 0) for i in range(11)]
aside = [f"D{i}" for i in range(11, 51)]
harmless = [[*three, link] for three in itertools.combinations(aside, 3) for link in links]
bursts = [links[3:7], *([] if os.environ.get("CONTROL") else harmless)]
lines = [f"error(0.001) {edge}" for edge in links + aside]
(TMP / "m.dem").write_text("\n".join(lines + ["error(1e-8) " + " ^ ".join(burst) for burst in bursts]))
entry = 'dem = "m.dem"\nrule = "plain"\nestimator = "splitting"\nmax_relative_error = 0.2'
sweep(entry, "--plots=false", "--seed", 2)
(point,) = json.loads((TMP / "out/report.json").read_text())["points"]
least = 1e-8 * 20 * 0.001**2  # That burst, and two of the other seven links.
high = point["per_shot_high"]
assert high > least, f"at most {high}, for over {least}"
