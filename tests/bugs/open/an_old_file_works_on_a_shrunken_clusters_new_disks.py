"""A cluster shrank from seven nodes to three under f6cc9c6, is upgraded, and gets new disks. A client whose file still has the seven finds its stream."""

from operator_lab import *

SECOND = os.environ["SECOND_RELEASE"] + "/.venv/bin"
count = 6 if CONTROL else 7
lab = Lab(count, release=SECOND)
lab.write("night", 1, 20)
users = shutil.copy(lab.file, TMP / "users.toml")
for n in range(3, count):
    subprocess.run(
        [f"{SECOND}/seamgrid", "machine", "remove", str(n), "--cluster", lab.file],
        check=True,
        capture_output=True,
        timeout=100,
    )
    lab.kill(n)
lab.stop(0, 1, 2)
lab.release = NEW
lab.start(0, 1, 2)
if not lab.serve(120):
    raise RuntimeError("the upgraded nodes didn't serve")
for n in range(3):
    lab.stop(n)
    lab.wipe(n)
    lab.start(n)
    if not lab.serve(120):
        raise RuntimeError("the wiped node didn't serve")
os.environ["XDG_CACHE_HOME"] = str(TMP / "another user")
try:
    with seamgrid.Cluster(users) as cluster, cluster.open_producer("night", model(1)) as producer:
        assert producer.position.shot == 20
except seamgrid.Error as error:
    raise AssertionError(f"all three nodes have the present file and serve, but: {error}") from None
