"""One machine of three with under 512 MiB free doesn't make every job wait half a minute or more to start."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:  # For a small disk that only this program sees.
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )
from release_lab import *

small_disk(TMP / "node1", f"size={1500 if CONTROL else 600}m")
lab = Lab(3)
lab.start(*lab.ids)
assert lab.serve()
job = lab.submit(f'name = "night"\n{POINT}max_shots = 600\nrate = 2000\ncount = 3')
began = time.time()
assert until(lambda: lab.job(job).get("started"), 100)
assert time.time() - began < 28, f"it started after {time.time() - began:.0f} s"
