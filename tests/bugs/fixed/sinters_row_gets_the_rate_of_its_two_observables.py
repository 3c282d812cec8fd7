"""A row of sinter's that doesn't say how many observables it has gets no wrong rate per round.

It gets a range that covers the rate of its two. CONTROL=1 says how many.
"""

import json
import os
import sinter
from common import TMP, command

SHOTS, ROUNDS, FLIP = 10**8, 100, 0.002
each = (1 - (1 - 2 * FLIP) ** ROUNDS) / 2
metadata = {"d": 3, "rounds": ROUNDS} | ({"observables": 2} if os.environ.get("CONTROL") else {})
row = sinter.TaskStats("a", "x", metadata, shots=SHOTS, errors=round(SHOTS * (1 - (1 - each) ** 2)))
(TMP / "a.csv").write_text(f"{sinter.CSV_HEADER}\n{row.to_csv_line()}\n")
(point,) = json.loads(command("analyze", "a.csv", "--json").stdout)["points"]
truth = 1 - (1 - FLIP) ** 2
value, low, high = (point["per_round"][key] for key in ("value", "low", "high"))
assert low < truth < high, f"{point['per_round']} for {truth}"
# The range is no wider than from observables that always fail together to those that fail in random sets.
per_shot = row.errors / SHOTS
least, most = 1 - (1 - per_shot) ** (1 / ROUNDS), (1 - (1 - 2 * per_shot) ** (1 / ROUNDS)) / 2
assert 0.99 * least < low and high < 1.01 * most, f"{point['per_round']} for {least} to {most}"
assert value is None or abs(value / truth - 1) < 0.01, f"{point['per_round']} for {truth}"
