"""`recover` brings back a stream whose only copy is on a node that started with a full disk.

CONTROL=1 fills the disk after the node has started. Needs root, for a mount namespace of its own.
"""

import os
import subprocess
import sys
import time

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, __file__], {**os.environ, "INSIDE": "1"})

from admin_lab import CONTROL, TMP, Lab

lab = Lab(3)
lab.stop(1)
lab.write("precious", 1, 10)
time.sleep(3)
lab.stop(0, 2)
lab.copy("node0", "copy")
lab.wipe(0, 1, 2)
disk = TMP / "node0"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", disk], check=True)
fill = lambda: subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
try:
    subprocess.run(["cp", "-a", f"{TMP}/copy/.", disk], check=True)
    CONTROL or fill()
    lab.start(0, 1, 2)
    time.sleep(8)
    CONTROL and fill()
    status, output = lab.run("recover", "--yes", "--timeout_s", 30)
    if status != 0:
        problems = lab.problems()
        (disk / "filler").unlink()
        print(
            "with room:",
            lab.run("recover", "--yes", "--timeout_s", 30)[0],
            len(lab.read("precious", 10)),
            "shots",
        )
        raise AssertionError((output, problems))
    assert lab.read("precious", 10) == [(1, shot) for shot in range(10)]
finally:
    lab.end()
    subprocess.run(["umount", "-l", disk])
