"""A projected rate's interval covers the truth, though a floor lies below all measured rates."""

import json
import os
import sinter
from common import TMP, command

SHOTS = 10**8


def rate(d):
    return 0.1 * 0.1 ** (d / 2) / d**0.5 + (0 if os.environ.get("CONTROL") else 1e-9)


rows = [
    sinter.TaskStats(
        str(d), "x", {"d": d, "rounds": 1}, shots=SHOTS, errors=round(SHOTS * rate(d))
    ).to_csv_line()
    for d in (3, 5, 7)
]
(TMP / "a.csv").write_text("\n".join([sinter.CSV_HEADER, *rows]))
(fit,) = json.loads(command("analyze", "a.csv", "--json").stdout)["suppression"]
furthest = fit["projected_rates"][-1]
assert furthest["low"] < rate(furthest["code_distance"]) < furthest["high"], furthest
