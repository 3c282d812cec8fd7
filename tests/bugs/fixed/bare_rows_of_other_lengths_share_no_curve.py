"""Files of 5 and 6 rounds share no curve, though only their rows are given and their layers agree."""

import json
import os
import shutil
from common import TMP, command, sweep

for d, rounds in ((3, 5), (5, 6)):  # Without resets, a wrong result flips detectors two rounds apart.
    places = [(x, t) for t in range(rounds + 1) for x in range(d - 1)]
    name = {place: f"D{i}" for i, place in enumerate(places)}
    lines = [
        f"error(0.05) {name.get((x - 1, t), 'L0')} {name.get((x, t), '')}"
        for x in range(d)
        for t in range(rounds + 1)
    ]
    lines += [f"error(0.05) {name[x, t]} {name[x, t + 2]}" for x, t in places if t + 2 <= rounds]
    lines += [f"detector({x}, {t}) {name[x, t]}" for x, t in places]
    (TMP / f"d={d}.dem").write_text("\n".join(lines))
sweep('dem = "*.dem"\nmetadata = "auto"\nmax_errors = 100', "--plots=false", "--seed", 1)
shutil.copy(TMP / "out/stats.csv", TMP / "bare.csv")
done = command("analyze", "out" if os.environ.get("CONTROL") else "bare.csv", "--json")
assert not json.loads(done.stdout)["suppression"], "one curve joins them"
