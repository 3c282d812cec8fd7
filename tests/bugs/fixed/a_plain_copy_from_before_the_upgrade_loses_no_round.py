"""A backup that was made under c689fd7a, and that is put back without its files' times, loses no acknowledged round. Waiting is fine."""

from operator_lab import *

lab = Lab(3, release=NEW if CONTROL else OLD)
lab.write("s", 1, 10)
assert lab.serve()
time.sleep(20)  # A backup holds far more than a copy takes, even on a busy machine.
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
lab.wipe(0)
owner = next(TMP.glob("copy0/journal/*.segment")).stat().st_uid
(TMP / "node0").mkdir()
os.chown(TMP / "node0", owner, -1)
subprocess.run(["cp", "-rT", "copy0", "node0"], cwd=TMP, user=owner, check=True)
lab.start(0, 2)
lab.serve(20)
end = lab.end_of("s", 1)
assert end in (None, 20), (
    f"20 shots were acknowledged, and with a copy of over 5 s ago the stream goes on from {end}"
)
