"""Two disks go back by a moment, resume, and are written to. Once the third returns, rounds that are acknowledged can be read."""

import multiprocessing

from operator_lab import *

lab = Lab(3)


def send(number, *nodes):
    for n in nodes:
        os.kill(lab.running[n].pid, number)


def write(tag, end):
    with seamgrid.Cluster(lab.file) as cluster, cluster.open_producer("s", model(1)) as producer:
        producer.append_shots(rows(tag, producer.position.shot, end))
        producer.flush(30)


def first_history():
    cluster = seamgrid.Cluster(lab.file)
    producer, consumer = cluster.open_producer("s", model(1)), cluster.open_consumer("s")
    producer.append_shots(rows(1, 0, 2))
    consumer.confirm(consumer.read(20))
    consumer.flush(20)
    time.sleep(2)
    send(signal.SIGSTOP, 0, 1, 2)
    lab.copy(0, 1)
    send(signal.SIGCONT, 0, 1, 2)
    time.sleep(2 if CONTROL else 0)  # Older copies are known to be old.
    for shot in range(2, 8):
        producer.append_shots(rows(1, shot, shot + 1))
        producer.flush(20)
    consumer.confirm([consumer.read(20) for _ in range(7)][-1])
    consumer.flush(20)
    send(signal.SIGSTOP, 0, 1)
    time.sleep(0.8)  # Node 2 drops the rounds that have been read.
    os._exit(0)


(process := multiprocessing.Process(target=first_history)).start()
process.join()
lab.kill(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
assert lab.serve()
write(2, 4)
assert lab.read("s", 3) == [(1, 1), (2, 2), (2, 3)]
lab.start(2)
time.sleep(6)
said = lab.run("recover", "--yes", "--timeout_s", 30)[1]

write(3, 12)
consumer = seamgrid.Cluster(lab.file).open_consumer("s")
try:
    while spelled(consumer.read(60)) != (3, 11):
        pass
except Exception as error:
    raise AssertionError(
        f"the nodes are {lab.states()}, `recover` said {said!r}, and a consumer at {consumer.saved.position} gets {error!r}"
    ) from None
