"""A backup of c689fd7a that is copied over a fresh start, whose first run was longer than the backup's, is refused or keeps its rounds. CONTROL=1 empties the directories first."""

from operator_lab import *

ALL = range(3)
lab = Lab(3, release=OLD)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(*ALL)
lab.copy(*ALL)
lab.wipe(*ALL)
lab.release = NEW
for run in range(2):  # The service starts on empty disks, and is restarted once.
    lab.start(*ALL)
    assert lab.serve()
    for end in range(1, 2 if run else 150):  # As many frames as some idle minutes write.
        lab.write("fresh", 2, end)
    lab.stop(*ALL)
if CONTROL:
    lab.wipe(*ALL)
for n in ALL:
    subprocess.run(["cp", "-aT", f"copy{n}", f"node{n}"], cwd=TMP, check=True)
lab.start(*ALL)
refused = lambda: all(node.poll() is not None for node in lab.running.values())
wait(lambda: refused() or lab.serve(0), 25)
if not refused():
    say([(node["state"], node["problem"]) for node in lab.status()["nodes"]])
    if not lab.serve(0):
        say(lab.run("recover", "--yes", seconds=60))
    end = lab.end_of("s", 1)
    assert end == 10, f"the backup has 10 shots and wasn't refused, and the stream goes on from {end}"
