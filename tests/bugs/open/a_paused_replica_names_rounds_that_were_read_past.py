"""A replica that was paused while its peers went back, and were read past its acknowledged rounds, keeps and names them.

CONTROL=1 stops and restarts it instead.
"""

import signal
import time

import seamgrid
from admin_lab import CONTROL, MODEL, TMP, Lab, rows, spelled


def write(tag, first, end):
    with seamgrid.Cluster(lab.file) as cluster, cluster.open_producer("s", MODEL) as producer:
        assert producer.position.shot == first, producer.position
        for shot in range(first, end, 5):
            producer.append_shots(rows(tag, shot, shot + 5))
            producer.flush(30)


lab = Lab(3)
write(1, 0, 10)
lab.stop(0, 1, 2)
for n in (0, 1):
    lab.copy(f"node{n}", f"backup{n}")
lab.start(0, 1, 2)
assert lab.serve()
write(1, 10, 30)  # Acknowledged, and never read.
time.sleep(3)
if CONTROL:
    lab.stop(2)
else:
    lab.signal(2, signal.SIGSTOP)
    lab.running["paused"] = lab.running.pop(2)
lab.stop(0, 1)

for n in (0, 1):
    lab.copy(f"backup{n}", f"node{n}")
lab.start(0, 1)  # Nobody knows that they are old.
assert lab.serve()
write(2, 10, 100)
with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
    for _ in range(100):
        last = consumer.read(20)
    assert spelled(last) == (2, 99)
    consumer.confirm(last)
    consumer.flush(20)
if CONTROL:
    lab.start(2)
else:
    lab.running[2] = lab.running.pop("paused")
    lab.signal(2, signal.SIGCONT)
time.sleep(15)
problems = lab.problems()
output = lab.run("recover", "--yes", "--timeout_s", 30)[1]
aside = [str(path.relative_to(TMP)) for path in TMP.glob("node2/journal/aside-*")]
print(problems, output, aside, sep="\n")
assert "  s of " in output and aside, (
    "shots 10 to 29 are gone from the late node"
    + ("" if aside else ", with no journal/aside-*")
    + ("" if "  s of " in output else ", and nothing names the stream")
)
