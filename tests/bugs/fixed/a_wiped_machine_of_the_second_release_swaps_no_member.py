"""`recover` puts no removed machine in the place of a member that is briefly down.

The machine was removed under 0.2.0, wiped, and started again with the new program and the old cluster file.
CONTROL=1 removes it after the upgrade.
"""

import os
import shutil
import time

from admin_lab import CONTROL, TMP, Lab

OLD = os.environ["SECOND_RELEASE"] + "/.venv/bin/seamgrid"
lab = Lab(5, "replicas = 3", program=OLD)
shutil.copy(lab.file, TMP / "stale.toml")


def upgrade(*nodes):
    lab.stop(*nodes)
    lab.program = "seamgrid"
    lab.start(*nodes)
    assert lab.serve()


if CONTROL:
    upgrade(*range(5))
assert lab.join(5, "replace", 4)[0] == 0
lab.stop(4)
upgrade(0, 1, 2, 3, 5)
lab.wipe(4)
lab.start(4, file=TMP / "stale.toml")
for i in range(6):
    lab.write(f"s{i}", 1, 10)
name, replicas = next((name, s["replicas"]) for name, s in lab.streams().items() if 5 in s["replicas"])
slow, wiped = (n for n in replicas if n != 5)
time.sleep(3)
lab.kill(slow)
lab.write(name, 1, 30)  # On nodes 5 and `wiped`.
time.sleep(2)
lab.kill(5, wiped)
lab.wipe(wiped)
lab.start(slow)
time.sleep(8)
lab.start(wiped)
time.sleep(8)
print(name, replicas, lab.problems())
done = lab.ask("recover", "--yes", "--timeout_s", 30, file=TMP / "stale.toml")
print(done.returncode, done.stdout, done.stderr)
lab.start(5)
time.sleep(10)
print(lab.problems(), *lab.run("recover", "--yes", "--timeout_s", 30))
got = lab.read(name, 30, 5)
print(len(got), lab.problems(), "set aside:", list(TMP.glob("node*/journal/aside-*")))
assert "takes the place of node 5" not in done.stdout and len(got) == 30
