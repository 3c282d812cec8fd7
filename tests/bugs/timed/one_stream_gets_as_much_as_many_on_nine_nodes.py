"""Two users ask for more than nine nodes have, and get about the same. One has a single stream.

CONTROL=1 gives both 27.
"""

import time

from admin_lab import CONTROL, TMP, Lab, wait

lab = Lab(9)
for user, count in (("ada", 27 if CONTROL else 1), ("bob", 27)):
    (TMP / f"{user}.toml").write_text(
        f'name = "{user}"\nseconds = 200\n[[streams]]\nuser = "{user}"\ncount = {count}\n'
        "distance = 15\np_bulk = 0.005\nrounds_per_shot = 45\n"
    )
    lab.spawn("sweep", TMP / f"{user}.toml", "--out", TMP / user)
cores = lambda: {user["name"]: user["cores"] for user in lab.status().get("users", [])}
assert wait(lambda: all(cores().get(user) for user in ("ada", "bob")), 60)
time.sleep(10)
got = cores()
assert got["ada"] > 0.6 * got["bob"], got
