"""A replica that returns with acknowledged rounds keeps and names them, though two of the four peers that went back are down just then.

Four of five go back unnoticed and are read past node 4's rounds. Nodes 0 and 1 are down as it returns. CONTROL=1 keeps them up.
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


*OLD, LATE = ALL = range(5)
lab = Lab(len(ALL))
write(1, 0, 10)
lab.stop(*ALL)
for n in OLD:
    lab.copy(f"node{n}", f"backup{n}")
lab.start(*ALL)
assert lab.serve()
write(1, 10, 30)  # Acknowledged, and never read.
time.sleep(3)
lab.stop(*ALL)

for n in OLD:
    lab.copy(f"backup{n}", f"node{n}")
lab.start(*OLD)  # Nobody knows that they are old.
assert lab.serve()
write(2, 10, 100)
with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
    for _ in range(100):
        last = consumer.read(20)
    assert spelled(last) == (2, 99)
    consumer.confirm(last)
    consumer.flush(20)
for n in OLD:  # An ordinary rolling restart.
    lab.stop(n), lab.start(n)
    assert lab.serve()
if not CONTROL:
    lab.stop(0, 1)
lab.start(LATE)
time.sleep(15)
if not CONTROL:
    lab.start(0, 1)
time.sleep(10)
problems = lab.problems()
output = lab.run("recover", "--yes", "--timeout_s", 30)[1]
aside = [str(path.relative_to(TMP)) for path in TMP.glob("node4/journal/aside-*")]
print(problems, output, aside, sep="\n")
assert "  s of " in output and aside, (
    "shots 10 to 29 are gone from the late node"
    + ("" if aside else ", with no journal/aside-*")
    + ("" if "  s of " in output else ", and nothing names the stream")
)
