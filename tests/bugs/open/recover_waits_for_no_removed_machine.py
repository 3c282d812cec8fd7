"""A backup from before `machine remove` can be recovered, though the cluster file no longer names that machine.

CONTROL=1 makes the backup after the removal.
"""

import time

from admin_lab import CONTROL, Lab


def remove():
    assert lab.run("machine", "remove", 3)[0] == 0
    lab.kill(3)
    lab.wipe(3)


lab = Lab(4)
lab.write("s", 1, 20)
if CONTROL:
    remove()
time.sleep(2)
lab.stop(0)
lab.copy("node0", "backup")
lab.start(0)
assert lab.serve()
if not CONTROL:
    remove()
lab.kill(0, 1, 2)
lab.wipe(1, 2)
lab.copy("backup", "node0")
lab.start(0, 1, 2)
time.sleep(8)
for _ in range(2):
    status, output = lab.run("recover", "--yes", "--timeout_s", 30)
    print(status, output)
if status != 0:
    print(*lab.run("machine", "remove", 3, "--timeout_s", 15))
assert status == 0, "it waits for a machine that was removed"
assert lab.read("s", 20) == [(1, shot) for shot in range(20)]
