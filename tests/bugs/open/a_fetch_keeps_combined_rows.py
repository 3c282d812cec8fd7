"""Others' shots that `sinter combine` summed into a fetched stats.csv survive a fetch of the extended job."""

import os
import subprocess

import sinter
from common import TMP, command, sweep

ENTRY = "distance = 3\np_bulk = 0.003\nrounds_per_shot = 10\nmax_shots = {}"
CLUSTER = ("--cluster", "cluster/cluster.toml")
sweep(ENTRY.format(500), out="bob")
for shots in (1000, 3000):
    (TMP / f"{shots}.toml").write_text(f'name = "check"\n[[streams]]\n{ENTRY.format(shots)}\n')
stats = TMP / "out/stats.csv"
try:
    command("up", "--dir", "cluster", "--units", 1)
    job = command("submit", "1000.toml", *CLUSTER).stdout.split()[-1]
    command("job", "wait", job, *CLUSTER)
    command("job", "fetch", job, "--out", "out", *CLUSTER)
    stats.write_bytes(subprocess.check_output(["sinter", "combine", stats, TMP / "bob/stats.csv"]))
    if os.environ.get("CONTROL"):
        command("job", "fetch", job, "--out", "out", *CLUSTER)
    command("job", "extend", job, "3000.toml", *CLUSTER)
    command("job", "wait", job, *CLUSTER)
    command("job", "fetch", job, "--out", "out", *CLUSTER)
finally:
    command("down", "--dir", "cluster")
(row,) = sinter.read_stats_from_csv_files(stats)
assert row.shots == 3500, row.shots
