"""Two disks of five are down to their reserve. `machine drain` of a third node waits, or else the stream still takes rounds."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )
from operator_lab import *
from release_lab import small_disk

for n in (3, 4):
    small_disk(TMP / f"node{n}", "size=1g")
lab = Lab(5)
lab.write("night", 1, 20)
for n in (4,) if CONTROL else (3, 4):
    subprocess.run(["mount", "-o", "remount,size=500m", TMP / f"node{n}"], check=True)
assert wait(lambda: lab.states()[4] == "failing", 30)
time.sleep(3)
lab.write("night", 1, 200_000)
safe = lab.safe()
code, said = lab.run("machine", "drain", 0, "--timeout_s", 15)
say(code, said, safe, lab.states())
try:
    producer = seamgrid.Cluster(lab.file).open_producer("night", model(1), when_full="raise")
    producer.append_shots(rows(1, 200_000, 400_000))
    producer.flush(30)
except (seamgrid.Error, TimeoutError) as error:
    raise AssertionError(
        f"only {safe} were safe to stop, the drain of 0 gave {code}, and then: {error!r}"
    ) from None
