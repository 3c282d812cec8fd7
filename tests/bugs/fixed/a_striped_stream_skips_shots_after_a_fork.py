"""After `recover` has joined two histories of a striped stream, one's cursor skips none of the other's shots."""

from operator_lab import *

lab = Lab(3)


def write(tag, shots):
    with (
        seamgrid.Cluster(lab.file) as cluster,
        cluster.open_producer("s", model(1), substreams=3) as producer,
    ):
        first = producer.position.shot
        producer.append_shots(rows(tag, first, first + shots))


write(1, 3000)
time.sleep(3)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
write(2, 7000)
with seamgrid.Cluster(lab.file) as cluster, cluster.open_consumer("s") as consumer:
    consumer.confirm([consumer.read(60) for _ in range(5500)][-1])
time.sleep(2)
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
assert lab.serve()
write(3, 3000)
write(4, 3000)
lab.start(2)
assert wait(lambda: "recover" in str(lab.status()), 60)
assert lab.run("recover", "--yes")[0] == 0 and lab.serve()
with seamgrid.Cluster(lab.file) as cluster:
    try:
        tag, shot = spelled(cluster.open_consumer("s").read(60))
    except seamgrid.Error as error:
        assert "`recover`" in str(error), error
    else:
        assert (tag, shot) in ((1, 0), (2, 5500)), f"it goes on with shot {shot} of producer {tag}"
