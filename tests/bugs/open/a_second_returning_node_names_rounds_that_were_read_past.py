"""The second machine to return keeps and names its acknowledged rounds, though the first has made two old peers catch up and forget.

The stream is on nodes 0 to 3, which go back unnoticed, and on node 5. Node 4 last saw only 0 and 1. CONTROL=1 lets node 5 return first.
"""

import time

import seamgrid
from admin_lab import CONTROL, MODEL, TMP, Lab, rows, spelled


def write(tag, first, end):
    with seamgrid.Cluster(lab.file) as cluster, cluster.open_producer("s", MODEL) as producer:
        assert producer.position.shot == first, producer.position
        for shot in range(first, end, 5):
            producer.append_shots(rows(tag, shot, shot + 5))
            producer.flush(30)


def come_back(n):
    """Gives what `recover` says afterwards."""
    lab.start(n)
    time.sleep(12)
    print(n, lab.problems())
    output = lab.run("recover", "--yes", "--timeout_s", 20)[1]
    print(output, [str(path.relative_to(TMP)) for path in TMP.glob("node*/journal/aside-*")])
    return output


OLD, ALL = range(4), range(6)
lab = Lab(6, "replicas = 5")
assert lab.run("machine", "drain", 4)[0] == 0
write(1, 0, 10)
lab.stop(*ALL)
for n in OLD:
    lab.copy(f"node{n}", f"backup{n}")
lab.start(0, 1, 4)
time.sleep(6)
lab.stop(4)
lab.start(2, 3, 5)
assert lab.serve()
write(1, 10, 30)  # Acknowledged, and never read.
time.sleep(3)
lab.stop(*OLD, 5)

for n in OLD:
    lab.copy(f"backup{n}", f"node{n}")
lab.start(*OLD)  # Nobody knows that they are old.
assert lab.serve()
write(2, 10, 150)
with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
    for _ in range(150):
        last = consumer.read(20)
    assert spelled(last) == (2, 149)
    consumer.confirm(last)
    consumer.flush(20)
for n in OLD:  # An ordinary rolling restart.
    lab.stop(n), lab.start(n)
    assert lab.serve()
time.sleep(3)

if not CONTROL:
    lab.start(4)
    time.sleep(8)
    assert lab.serve(), lab.problems()
output = come_back(5)
aside = list(TMP.glob("node5/journal/aside-*"))
assert "  s of " in output and aside, (
    "shots 10 to 29 are gone from node 5"
    + ("" if aside else ", with no journal/aside-*")
    + ("" if "  s of " in output else ", and nothing names the stream")
)
