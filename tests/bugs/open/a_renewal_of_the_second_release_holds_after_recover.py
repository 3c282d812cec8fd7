"""A certificate that was replaced under 0.2.0 stays out after an upgrade and `recover`, if a disk remembers.

CONTROL=1 renews it after the upgrade.
"""

import os
import time

from admin_lab import CONTROL, TMP, Lab, wait

OLD = os.environ["SECOND_RELEASE"] + "/build/seamgrid"
lab = Lab(3, 'credentials = "credentials"', program=OLD)


def must(*words):
    status, output = lab.run(*words)
    print(*words, "->", output.strip(), flush=True)
    assert status == 0, output


admitted = lambda: [
    folder.name
    for folder in TMP.glob("ada-*")
    if lab.ask("stream", "list", file=folder / "cluster.toml", seconds=20).returncode == 0
]
renew = lambda: must("user", "add", "ada", "--renew", "--out", TMP / "ada-new")

must("user", "add", "ada", "--out", TMP / "ada-leaked")
time.sleep(2)
lab.stop(0), lab.copy("node0", "backup0"), lab.start(0, program=OLD)
assert lab.serve()
CONTROL or renew()
for n in range(3):
    lab.stop(n), lab.start(n)
    assert lab.serve()
CONTROL and renew()
time.sleep(3)
lab.stop(0, 1, 2)
lab.wipe(0, 1)
lab.copy("backup0", "node0")
lab.start(0, 1)
assert wait(lambda: all(lab.states().get(n, "unreachable") != "unreachable" for n in (0, 1)), 60)
must("recover", "--yes", "--timeout_s", 60)
lab.start(2)
assert lab.serve()
must("recover", "--yes", "--timeout_s", 60)
assert (found := admitted()) == ["ada-new"], f"admitted: {found}"
