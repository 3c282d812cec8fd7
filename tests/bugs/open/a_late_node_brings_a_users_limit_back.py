"""A `user limit` that only an absent node remembers is back, or is named, once that node returns after `recover`.

CONTROL=1 starts it before `recover`.
"""

import time

from admin_lab import CONTROL, Lab, wait

lab = Lab(3)
lab.write("s", 1, 10)
assert lab.run("user", "limit", "ada", "--streams", 100)[0] == 0
time.sleep(2)
lab.stop(0, 1, 2)
lab.copy("node0", "backup")
lab.start(0, 1, 2)
assert lab.serve()
assert lab.run("user", "limit", "ada", "--streams", 7)[0] == 0
time.sleep(2)
lab.stop(0, 1, 2)
lab.copy("backup", "node0")
lab.wipe(1)
lab.start(*range(3 if CONTROL else 2))
time.sleep(5)
said = lab.run("recover", "--yes", "--timeout_s", 60)[1]
if not CONTROL:
    lab.start(2)
    wait(lambda: "recover" in str(lab.problems()), 20)
    said += lab.run("recover", "--yes", "--timeout_s", 60)[1]
assert lab.serve()
assert " 7 " in lab.run("user", "list")[1] or "ada" in said, "her limit is back at 100, and nothing says so"
