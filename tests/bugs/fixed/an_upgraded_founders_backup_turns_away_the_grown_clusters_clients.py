"""A founder that is put back to a backup and file from when it was alone acknowledges nothing to a client with the present file, though c689fd7a founded the cluster. CONTROL=1 founds it with this release."""

from operator_lab import *

lab = Lab(1, release=NEW if CONTROL else OLD)
lab.write("s", 1, 10)
lab.stop(0)
lab.release = NEW
lab.start(0)
assert lab.serve() and wait(lambda: lab.status().get("cluster_version", 0) >= 5, 60)
lab.stop(0)
lab.copy(0)
shutil.copy(lab.file, TMP / "first.toml")
lab.start(0)
assert lab.serve()
for n in 1, 2:
    assert lab.join(n, "add")[0] == 0, "the setup failed"
lab.write("s", 1, 20)
assert lab.serve()
lab.kill(0, 1, 2)
lab.put_back(0)
lab.start(0, file=TMP / "first.toml")
lab.serve(10)
end = lab.end_of("s", 1)
assert end in (None, 20), f"three nodes had 20 shots, and a client with their file goes on from {end}"
