"""Files of 5 and 6 rounds share no curve, though their rows are stripped and their layers agree."""

import json
import os
from collections import Counter
import sinter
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
_, rows = sweep('dem = "*.dem"\nmetadata = "auto"\nmax_errors = 100', "--plots=false", "--seed", 1)
if not os.environ.get("CONTROL"):
    rows = [row.with_edits(custom_counts=Counter()) for row in rows]
(TMP / "bare.csv").write_text("\n".join([sinter.CSV_HEADER, *(row.to_csv_line() for row in rows)]))
done = command("analyze", "bare.csv", "--json")
assert not json.loads(done.stdout)["suppression"], "one curve joins them"
