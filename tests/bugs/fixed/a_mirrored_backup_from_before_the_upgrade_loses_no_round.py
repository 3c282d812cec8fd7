"""A backup that was made under c689fd7a, and that `rsync -a --delete` puts back, loses no acknowledged round. Waiting is fine. CONTROL=1 backs up under this release."""

from operator_lab import *

lab = Lab(3, release=NEW if CONTROL else OLD)
lab.write("s", 1, 10)
assert lab.serve()
time.sleep(5)
lab.stop(2)
lab.stop(0, 1)
lab.copy(0)
lab.release = NEW
lab.start(0, 1)
assert lab.serve()
time.sleep(5)
lab.write("s", 1, 20)  # Nodes 0 and 1 have these.
time.sleep(2)
lab.kill(0, 1)
if shutil.which("rsync"):
    subprocess.run(["rsync", "-a", "--delete", "copy0/", "node0/"], cwd=TMP, check=True)
else:  # It leaves files of the same size and time alone.
    look = lambda path: path.exists() and (path.stat().st_size, path.stat().st_mtime_ns)
    for path in list((TMP / "node0").rglob("*")):
        if path.is_file() and look(path) != look(TMP / "copy0" / path.relative_to(TMP / "node0")):
            path.unlink()
    subprocess.run(["cp", "-auT", "copy0", "node0"], cwd=TMP, check=True)
lab.start(0, 2)
lab.serve(20)
end = lab.end_of("s", 1)
assert end in (None, 20), f"20 shots were acknowledged, and the stream goes on from {end}"
