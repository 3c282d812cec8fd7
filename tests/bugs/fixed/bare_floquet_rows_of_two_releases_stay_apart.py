"""Floquet rows of 843e18f and of c689fd7a share no curve, even in a bare file that the latter has labelled."""

import json
import os
import shutil
import subprocess
from common import TMP, command
from floquet_circuits import floquet

for size, release in ((6, "THIRD_RELEASE"), (9, "FOURTH_RELEASE")):
    floquet(size, 2, 0.005, 3).to_file(TMP / f"d={size}.stim")
    (TMP / "w.toml").write_text(
        f'seed = 1\n[[streams]]\ncircuit = "d={size}.stim"\nmetadata = "auto"\nmax_errors = 20'
    )
    subprocess.run(
        [os.environ[release] + "/.venv/bin/seamgrid", "sweep", "w.toml", "--out", "out"], cwd=TMP, check=True
    )
shutil.copy(TMP / "out/stats.csv", TMP / "bare.csv")
done = command("analyze", "out" if os.environ.get("CONTROL") else "bare.csv", "--json")
assert not json.loads(done.stdout)["suppression"], "one curve joins both releases"
