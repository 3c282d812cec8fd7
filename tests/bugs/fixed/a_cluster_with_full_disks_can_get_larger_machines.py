"""All three disks are down to the reserve, as equal disks with equal data are at once. `machine replace` still brings in a machine with a larger one."""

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
for n in range(1 if CONTROL else 3):
    subprocess.run(["mount", "-o", "remount,size=500m", TMP / f"node{n}"], check=True)
time.sleep(3)
code, said = lab.join(3, "replace", 0, timeout_s=40)
assert code == 0, f"{said.splitlines()[-1]}; the nodes are {lab.states()}"
