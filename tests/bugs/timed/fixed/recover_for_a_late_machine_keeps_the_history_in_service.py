"""`recover` keeps the shots of the history that is in service, though a late machine's has moved the stream and has more batches. CONTROL=1 leaves out the late machine's recoveries."""

from operator_lab import *

lab = Lab(3, "replicas = 3")
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0)
lab.start(0, 1, 2)
assert lab.serve(120)


def start(*nodes):
    for node in nodes:
        (TMP / f"node{node}.log").unlink()
    lab.start(*nodes)
    assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in nodes), 120)


def recover(*flags):
    say(done := lab.run("recover", "--yes", *flags))
    return done


for _ in range(0 if CONTROL else 2):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    start(0, 1, 2)
    assert recover()[0] == 0
for node in (3, 4, 5):
    assert lab.join(node, "add", timeout_s=240)[0] == 0
for node in (0, 1, 2):
    assert lab.run("machine", "drain", node)[0] == 0
for end in range(11, 41):
    lab.write("night", 98, end)  # Tags that differ by 97 share a model.
lab.stop(*range(6))
lab.wipe(1, 2, 3, 4)
lab.put_back(0)
start(0, 1, 2, 3, 4)  # Node 5 is away, with its disk.
assert recover()[0] == 0 and lab.serve(120)

lab.write("night", 195, 20)
cluster = seamgrid.Cluster(lab.file)
producer = cluster.open_producer("night", model(1))
producer.append_shots(rows(195, 20, 21))
producer.flush(30)
start(5)
assert lab.serve(120)
said = [recover("--timeout_s", 20) for _ in range(2)]
found = lab.read("night", 21, 30)
try:
    producer.append_shots(rows(195, 21, 22))
    producer.flush(20)
except (seamgrid.Error, TimeoutError) as error:
    said.append(error)
assert found == [(1 if shot < 10 else 195, shot) for shot in range(21)], (found, said)
