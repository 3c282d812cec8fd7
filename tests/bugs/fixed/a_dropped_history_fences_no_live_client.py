"""The open clients of the history that `recover` keeps aren't told of a newer client that doesn't exist.

CONTROL=1 opens no clients in the other history.
"""

import time

import seamgrid
from admin_lab import CONTROL, MODEL, Lab, rows, wait
from reboots import reboot

lab = Lab(3)
lab.write("s", 1, 10)
time.sleep(2)
lab.stop(0, 1, 2)
for n in 0, 1:
    lab.copy(f"node{n}", f"backup{n}")
lab.start(0, 1, 2)
assert lab.serve()
for _ in range(0 if CONTROL else 4):
    lab.write("s", 1, 10)  # They append and confirm nothing.
    lab.read("s", 1)
lab.write("other", 1, 1)
time.sleep(2)
lab.stop(0, 1, 2)
for n in 0, 1:
    lab.copy(f"backup{n}", f"node{n}")
    for segment in lab.file.parent.glob(f"node{n}/journal/*.segment"):
        segment.touch()  # As a whole disk goes back: nothing shows that it is a copy.
    reboot(lab.file.parent / f"node{n}")
lab.start(0, 1)
assert lab.serve()
cluster = seamgrid.Cluster(lab.file)
producer, consumer = cluster.open_producer("s", MODEL), cluster.open_consumer("s")
producer.append_shots(rows(1, 10, 20))
producer.flush(30)
lab.start(2)
assert wait(lambda: "recover" in str(lab.problems()), 60)
print(*lab.run("recover", "--yes", "--timeout_s", 60))
assert lab.serve()
errors = []
try:
    producer.append_shots(rows(1, 20, 30))
    producer.flush(30)
except seamgrid.Error as error:
    errors.append(str(error))
try:
    consumer.confirm([consumer.read(20) for _ in range(20)][-1])
    consumer.flush(30)
except seamgrid.Error as error:
    errors.append(str(error))
print(len(lab.read("s", 30, 3)), "shots from the cursor on")
assert not errors, errors
