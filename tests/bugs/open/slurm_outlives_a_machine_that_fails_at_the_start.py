"""Under Slurm the job goes on if one machine of five, not the first, fails before its node serves. (It takes 5 minutes to fail.)"""

import os

import sinter
from common import TMP
from slurm_lab import Allocation

workload = (
    'name = "night"\n[[streams]]\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 5\nmax_shots = 1000\n'
)
allocation = Allocation(5, workload, DEAD="" if os.environ.get("CONTROL") else "4")
status = allocation.script.wait(600)
said = [line for line in allocation.log.read_text().splitlines() if line.startswith("seamgrid:")]
assert status == 0, f"the script ended with {status}, and ran nothing: {said}"
assert [row.shots for row in sinter.read_stats_from_csv_files(TMP / "results/stats.csv")] == [1000]
