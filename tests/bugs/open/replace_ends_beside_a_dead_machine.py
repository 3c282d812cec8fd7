"""`machine replace` of a live node ends while another of the three is dead, and every acknowledged shot stays.

CONTROL=1 leaves all three alive. WAIT_S is the command's --timeout_s.
"""

import os
import time

from admin_lab import CONTROL, Lab

dead, leaving = (int(os.environ.get(name, n)) for name, n in (("DEAD", 2), ("LEAVING", 1)))
lab = Lab(3)
lab.write("s", 1, 30)
if not CONTROL:
    lab.kill(dead)
    time.sleep(3)
began = time.time()
code, output = lab.join(3, "replace", leaving, timeout_s=int(os.environ.get("WAIT_S", 60)))
print(f"exit {code} after {time.time() - began:.0f} s: {output}", lab.problems(), flush=True)
if code:
    print("meanwhile", lab.read("s", 30) == [(1, shot) for shot in range(30)], flush=True)
    lab.start(dead)
    print("once it is back:", lab.serve(), lab.join(3, "replace", leaving, timeout_s=30), lab.problems())
assert code == 0, output
lab.kill(leaving)
lab.write("s", 1, 40)
lab.write("new", 2, 5)
assert lab.read("s", 40) == [(1, shot) for shot in range(40)]
