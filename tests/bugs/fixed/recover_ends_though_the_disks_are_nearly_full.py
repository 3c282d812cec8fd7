"""With under 512 MiB free on each disk, `recover --yes` of two lost disks returns once the stream can be read."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )
from operator_lab import *
from release_lab import small_disk

for n in range(3):
    small_disk(TMP / f"node{n}", "size=1g")
lab = Lab(3)
lab.write("night", 1, 20)
assert lab.serve()
lab.kill(1, 2)
for folder in [*TMP.glob("node[12]/*")]:
    shutil.rmtree(folder)
for n in range(0 if CONTROL else 3):
    subprocess.run(["mount", "-o", "remount,size=500m", TMP / f"node{n}"], check=True)
lab.start(1, 2)
code, said = lab.run("recover", "--yes", "--timeout_s", 40)
assert code == 0, (
    f"{len(lab.read('night', 20))} of 20 shots can be read, but recover says: {said.splitlines()[-4:]}"
)
