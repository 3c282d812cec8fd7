"""`recover` brings a cluster back though one node of three, that with the newest copy, has a full disk. Needs root, for a tmpfs of its own."""

import atexit
import os
import subprocess
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})

from admin_lab import CONTROL, TMP, Lab, time

disk = TMP / "node0"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
lab = Lab(3)
lab.write("s", 1, 50)
time.sleep(3)
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=1M"], capture_output=True)
lab.kill(1, 2)
lab.wipe(1, 2)
lab.start(1, 2)
time.sleep(5)
for _ in range(2):
    said = lab.run("recover", "--yes", "--timeout_s", 25)
    print(said, lab.problems(), flush=True)
states = lab.states()
if not CONTROL:
    (disk / "other").unlink()
    time.sleep(15)
    print("with room", lab.problems(), lab.run("recover", "--yes", "--timeout_s", 25), len(lab.read("s", 50)))
assert states[1] == states[2] == "serving", states
