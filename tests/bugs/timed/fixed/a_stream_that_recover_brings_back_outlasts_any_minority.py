"""Without `replicas`, a deleted stream that `recover` brings back goes on while any minority is down. CONTROL=1 doesn't delete it."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()
if not CONTROL:
    assert lab.run("stream", "delete", "night")[0] == 0  # By mistake, which is why the backup is needed.
assert lab.join(3, "add")[0] == 0 and lab.join(4, "add")[0] == 0
lab.stop(0, 1, 2, 3, 4)
lab.put_back(0, 1, 2)  # Nodes 3 and 4 have no backup, and keep their disks.
lab.start(0, 1, 2, 3, 4)
for _ in range(2):
    say(done := lab.run("recover", "--yes"))
    assert done[0] == 0 and lab.serve(), done
assert lab.end_of("night", 1) == 10, "the stream did not come back"
lab.write("night", 1, 20)
wait(lambda: len(lab.streams()["night"]["replicas"]) == 5, 30)
replicas, promise = lab.streams()["night"]["replicas"], lab.status()["promise"]
lab.kill(0, 1)
lab.write("other", 2, 10)  # The cluster serves.
code = f"from operator_lab import *; lab = Lab.__new__(Lab); lab.file = {str(lab.file)!r}; lab.write('night', 1, 30)"
ended = subprocess.run(["timeout", "-s", "KILL", "45", sys.executable, "-c", code], capture_output=True)
assert ended.returncode == 0, (
    f"with two of five down it takes no shot; it is on {replicas}; status said: {promise}"
)
