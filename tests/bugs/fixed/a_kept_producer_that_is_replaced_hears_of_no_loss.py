"""An idle producer whose rounds `recover` all kept, and that is then replaced, isn't told of lost rounds. CONTROL=1: no clients open in the other history."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 4)
time.sleep(2)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
for _ in range(0 if CONTROL else 5):
    lab.write("s", 1, 4)
lab.write("other", 1, 1)
time.sleep(2)
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
producer = seamgrid.Cluster(lab.file).open_producer("s", model(1))
producer.append_shots(rows(1, 4, 8))
producer.flush(30)
lab.start(2)
assert wait(lambda: "recover" in str(lab.status()), 30)
time.sleep(3)
assert lab.run("recover", "--yes")[0] == 0 and lab.serve() and lab.end_of("s", 1) == 8
try:
    producer.append_shots(rows(1, 8, 9))
    producer.flush(30)
    raise AssertionError("it wasn't fenced")
except seamgrid.Error as error:
    assert "newer producer" in str(error), f"all its rounds are there, but: {error}"
