"""A node exits only if its own disk can't be read or written: a full /tmp keeps no stopped cluster from starting."""

import os
import sys

if os.path.realpath(sys.prefix).startswith("/tmp/"):
    raise SystemExit  # Its own /tmp would hide the program.
if "IN_NAMESPACE" not in os.environ:  # For a /tmp that only this program sees.
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, "-B", *sys.argv],
        os.environ
        | {"IN_NAMESPACE": "1"}
        | ({"TMPDIR": "/var/tmp"} if os.environ.get("TMPDIR", "/tmp").startswith("/tmp") else {}),
    )
from release_lab import *

lab = Lab(3)
lab.start(*lab.ids)
assert lab.serve()
lab.stop(*lab.ids)
small_disk(
    Path("/tmp"), f"mode=1777,nr_inodes={1000 if CONTROL else 1}"
)  # mkdir fails with ENOSPC, as on a full ext4.
lab.start(*lab.ids)
assert lab.serve(seconds=30), (TMP / "node0.log").read_text().splitlines()[-1]
