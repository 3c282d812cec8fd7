"""A producer and a consumer whose successors have opened stay fenced after `recover`, though one of five replicas missed that."""

from operator_lab import *

lab = Lab(5)
lab.write("s", 1, 4)
time.sleep(2)
lab.stop(*range(5))
lab.copy(*range(4))
lab.start(*range(5))
assert lab.serve()
for _ in range(2):  # The history that will be dropped. Its clients only open.
    lab.write("s", 1, 4)
    lab.read("s", 1)
lab.write("other", 1, 1)
time.sleep(2)
lab.stop(*range(5))
lab.roll_back(*range(4))
lab.reboot(*range(4))
lab.start(*range(4))
assert lab.serve()
open_both = lambda cluster: (cluster.open_producer("s", model(1)), cluster.open_consumer("s"))
ZOMBIE = """

from operator_lab import *
cluster = seamgrid.Cluster(sys.argv[1])
producer, consumer = cluster.open_producer("s", model(1)), cluster.open_consumer("s")
producer.append_shots(rows(1, 4, 8))
producer.flush(20)
read = [consumer.read(20) for _ in range(8)]
consumer.confirm(read[1], b"first")
consumer.flush(20)
input("ready\\n")
for handle, call in (producer, lambda: producer.append_shots(rows(9, 8, 10))), (consumer, lambda: consumer.confirm(read[5], b"zombie")):
    try:
        call()
        handle.flush(20)
    except (seamgrid.Error, TimeoutError) as error:
        print(error)
"""
zombie = subprocess.Popen(
    [sys.executable, "-Bc", ZOMBIE, lab.file],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    cwd=sys.path[0],
)
lab.commands.append(zombie)
assert zombie.stdout.readline() == "ready\n"
time.sleep(2)
zombie.send_signal(signal.SIGSTOP)
if not CONTROL:
    lab.stop(0)
for _ in range(4):
    producer, consumer = open_both(seamgrid.Cluster(lab.file))
consumer.confirm(consumer.read(20), b"successor")
consumer.flush(20)
lab.start(4)
assert wait(lambda: "recover" in str(lab.status()), 40)
time.sleep(2)
if not CONTROL:
    lab.start(0)
time.sleep(6)
say(*lab.run("recover", "--yes"))
assert lab.serve()
zombie.send_signal(signal.SIGCONT)
say(zombie.communicate("\n", 90)[0])
state, shots = seamgrid.Cluster(lab.file).open_consumer("s").saved.state, lab.read("s", 10, 3)
assert state == b"successor" and (9, 8) not in shots, (
    f"the cursor's state is {state}, and the shots after it are {shots}"
)
