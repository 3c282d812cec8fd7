"""Two of three nodes are restored with `recover`. When the third returns, the open clients stay, and the producer of 0.4.0 from before doesn't go on.

CONTROL=1 wipes the third."""

from operator_lab import *

OLD_PRODUCER = """
import signal, sys, numpy, seamgrid, stim
producer = seamgrid.Cluster(sys.argv[1]).open_producer("s", stim.DetectorErrorModel(sys.argv[2]))
print("open", flush=True)
input()
signal.alarm(10)  # A producer of this release that is disowned waits for ever.
for attempt in range(2):
    try:
        if attempt:
            producer.seal()
        producer.append_shots(numpy.ones((1, 48), bool))
        producer.flush(30)
        break
    except seamgrid.Error as error:
        print(error, flush=True)
"""


def is_recovered():
    if "recover" in str(lab.status()):
        say(lab.run("recover", "--yes", "--timeout_s", 30)[1])
    return lab.serve(0)


lab = Lab(3)
lab.write("s", 1, 4)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
for _ in range(4):
    lab.write("s", 1, 4)
    lab.read("s", 1)
words = [os.environ["FIFTH_RELEASE"] + "/.venv/bin/python", "-c", OLD_PRODUCER, lab.file, str(model(1))]
old = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
lab.commands.append(old)
assert old.stdout.readline() == "open\n"
old.send_signal(signal.SIGSTOP)
lab.stop(0, 1, 2)
lab.put_back(0, 1)
lab.start(0, 1)
assert wait(is_recovered, 300)
cluster = seamgrid.Cluster(lab.file)
producer, consumer = cluster.open_producer("s", model(1)), cluster.open_consumer("s")
producer.append_shots(rows(1, 4, 8))
producer.flush(30)
if CONTROL:
    lab.wipe(2)
lab.start(2)
assert wait(is_recovered, 300)
old.send_signal(signal.SIGCONT)
say(old.communicate("\n", 100)[0])
errors = []
try:
    producer.append_shots(rows(1, 8, 9))
    producer.flush(30)
except seamgrid.Error as error:
    errors.append(str(error))
try:
    consumer.confirm(consumer.read(30))
    consumer.flush(30)
except seamgrid.Error as error:
    errors.append(str(error))
assert not errors, f"{errors}; the stream has {lab.read('s', 9)}"
assert lab.read("s", 8, 30) == [(1, shot) for shot in range(1, 9)] and lab.end_of("s", 1) == 9
