"""A sweep meets a new point's max_shots though a colleague's rows of it, from the same seed, were appended."""

import os
import sinter
from common import TMP, command


def run(seed, d, shots, out):
    (TMP / "w.toml").write_text(
        f"seed = {seed}\n[[streams]]\ndistance = {d}\np_bulk = 0.003\nrounds_per_shot = 3\nmax_shots = {shots}\n"
    )
    print(command("sweep", "w.toml", "--out", out, "--plots=false").stderr[-330:])
    return sum(
        row.shots
        for row in sinter.read_stats_from_csv_files(TMP / out / "stats.csv")
        if row.json_metadata["d"] == d
    )


for shots in (2000, 4000):
    run(2 if os.environ.get("CONTROL") else 1, 3, shots, "theirs")
run(1, 5, 100, "ours")
with open(TMP / "ours/stats.csv", "a") as stats:
    stats.write((TMP / "theirs/stats.csv").read_text().split("\n", 1)[1])
shots = run(1, 3, 5000, "ours")
assert shots == 5000, f"the sweep exited 0 with {shots} of 5000 shots"
