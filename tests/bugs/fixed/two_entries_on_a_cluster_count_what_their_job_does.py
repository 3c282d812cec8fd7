"""With one seed, `sweep --cluster` and a job count the same errors for a point of two entries that stops at `max_shots`.

CONTROL=1 leaves out the second entry, whose `max_errors` is met early."""

import sinter
from admin_lab import *

lab = Lab(1)
entry = "[[streams]]\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 9\n"
(TMP / "w.toml").write_text(
    f"seed = 5\n{entry}max_shots = 100000\n" + ("" if CONTROL else f"{entry}max_errors = 5\n")
)
job = [(s.shots, s.errors) for s in seamgrid.Cluster(lab.file).submit(TMP / "w.toml").wait().stats()]
swept = []
for out in "abc":
    assert lab.ask("sweep", "w.toml", "--out", out, "--plots=false").returncode == 0
    swept += [(s.shots, s.errors) for s in sinter.read_stats_from_csv_files(TMP / out / "stats.csv")]
assert swept == 3 * job, f"the sweeps counted {swept}, and the job {job}"
print("ok")
