"""Under Slurm the cluster starts without one machine of three whose local disk is full, also if that is the first."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:  # For a small disk that only this program sees.
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )
from release_lab import *

(TMP / "workload.toml").write_text(f'name = "night"\n{POINT}max_shots = 1500\n')
slurm = Allocation()
small_disk(TMP / "small", "size=20m")
for name, text in {
    "seamgrid": f'[ $1 != status ] || set -- "${{@/#120/15}}"\nexec {NEW}/seamgrid "$@"',  # Only shortens the waits.
    "mktemp": f'[ "$MACHINE" != {2 if CONTROL else 0} ] || export TMPDIR={TMP}/small\nexec {shutil.which("mktemp")} "$@"',
}.items():
    (TMP / "bin" / name).write_text(f"#!/usr/bin/env bash\n{text}\n")
    (TMP / "bin" / name).chmod(0o755)
status = slurm.start("workload.toml", "results").wait(400)
assert status == 0, (TMP / "slurm.out").read_text()[-1400:]
