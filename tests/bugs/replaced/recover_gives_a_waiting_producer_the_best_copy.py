"""A producer that waits through `recover` must find the stream's best copy, also if two of its three replicas had never heard of it."""

import threading

from operator_lab import *

lab = Lab(3)
lab.write("first", 0, 1)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
names = [f"run{tag}" for tag in range(20)]
for name in names:
    lab.write(name, 1, 100)
time.sleep(2)

lab.kill(0, 1, 2)  # Two old disks resume, since the node that knows better is away. Then it returns.
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
assert lab.serve()
lab.start(2)
time.sleep(8)
client, ends = seamgrid.Cluster(lab.file), {}
acknowledged = {name: [(1, shot) for shot in range(100)] for name in names}


def resume(name):
    try:
        producer = client.open_producer(name, model(1))
        ends[name] = end = producer.position.shot
        for shot in range(end, end + 5):
            producer.append_shots(rows(2, shot, shot + 1))
            producer.flush(20)
            acknowledged[name].append((2, shot))
    except (seamgrid.Error, TimeoutError):
        pass


producers = [threading.Thread(target=resume, args=(name,), daemon=True) for name in names]
for producer in [] if CONTROL else producers:  # With CONTROL=1 they open only once `recover` has returned.
    producer.start()
code, output = lab.run("recover", "--yes", "--timeout_s", 30)
for producer in producers:
    if CONTROL:
        producer.start()
    producer.join(30)
lab.run("recover", "--yes", "--timeout_s", 30)  # In case some stream has come to wait for it.
lost = {}
for name in names:
    found = lab.read(name, len(acknowledged[name]), seconds=1.5)
    if missing := [tag for tag, shot in acknowledged[name] if (tag, shot) not in found]:
        lost[name] = f"{missing.count(1)} old and {missing.count(2)} new"
short = sum(end != 100 for end in ends.values())
assert not short and not lost, (
    f"node 2 had 100 shots of each stream, but {short} producers found none; acknowledged shots lost: {lost}; recover: {code} {output}"
)
