"""Root may use a user's local cluster, and its `up` brings back a node whose directory is gone."""

from release_lab import *

USER = 41001
(TMP / "c").mkdir()
os.chown(TMP / "c", USER, USER)
atexit.register(run, NEW, "down", "--dir", "c")
up = lambda user: (
    subprocess.run(
        ["timeout", "45", NEW / "seamgrid", "up", "--dir", "c", "--units", "1"],
        cwd=TMP,
        user=user,
        group=user,
    ).returncode
)
assert up(USER) == 0
run(NEW, "down", "--dir", "c")
shutil.rmtree(TMP / "c/node1")
assert up(USER if CONTROL else 0) == 0, run(NEW, "status", "--cluster", "c/cluster.toml").stdout
