"""With one seed, `sweep --cluster` and a job count the same errors for a point that stops at `max_shots`."""

import os
import subprocess
import tempfile
from pathlib import Path
import seamgrid
import sinter

with tempfile.TemporaryDirectory() as top:
    os.chmod(top, 0o755)
    file, cluster = Path(top, "w.toml"), f"{top}/c/cluster.toml"
    file.write_text(
        "seed = 5\n[[streams]]\ndistance = 4\np_bulk = 0.003\nrounds_per_shot = 200\nmax_shots = 700\n"
        f"count = {1 if os.environ.get('CONTROL') else 2}\n"
    )
    try:
        subprocess.run(["seamgrid", "up", "--dir", f"{top}/c", "--units", "1"], check=True, timeout=90)
        sweep = ["seamgrid", "sweep", file, "--cluster", cluster, "--out", f"{top}/out", "--plots=false"]
        subprocess.run(sweep, check=True, timeout=90)
        swept = [(s.shots, s.errors) for s in sinter.read_stats_from_csv_files(f"{top}/out/stats.csv")]
        job = [(s.shots, s.errors) for s in seamgrid.Cluster(cluster).submit(file).wait().stats()]
        assert swept == job, f"the sweep counted {swept}, and the job {job}"
    finally:
        subprocess.run(["seamgrid", "down", "--dir", f"{top}/c"], timeout=90)
