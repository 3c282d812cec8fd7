"""Root may add a node to a user's local cluster, and her own `up` still works afterwards.

CONTROL=1 has her add it herself."""

from release_lab import *

USER = 41022
(TMP / "c").mkdir()
os.chown(TMP / "c", USER, USER)
atexit.register(run, NEW, "down", "--dir", "c")
spawn = lambda user, words: subprocess.Popen(
    [NEW / "seamgrid", *words.split()], cwd=TMP, user=user, group=user
)
assert spawn(USER, "up --dir c --units 1").wait() == 0
admin = USER if CONTROL else 0
address = "127.%d.%d.4:23015" % tuple(random.choices(range(1, 255), k=2))
adding = spawn(admin, f"machine add --id 3 --address {address} --timeout_s 90 --cluster c/cluster.toml")
assert until(lambda: address in (TMP / "c/cluster.toml").read_text(), 60)
assert spawn(admin, "up --dir c --units 1 --only 3").wait() == 0 and adding.wait() == 0
assert spawn(USER, "down --dir c").wait() == 0
assert spawn(USER, "up --dir c --units 1").wait() == 0, "she can't start her cluster"
