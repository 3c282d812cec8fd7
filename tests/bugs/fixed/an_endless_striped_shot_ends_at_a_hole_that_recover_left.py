"""One cell goes back to a backup from the middle of an endless shot. That shot is sealed there, with the edges of
all that was acknowledged before, and the next one is read."""

from striped_lab import *

lab = Lab(6, "replicas = 3")


def memory(rounds):
    return stim.Circuit.generated(
        "repetition_code:memory", distance=5, rounds=rounds, before_round_data_depolarization=0.05
    )


def open_producer(cluster):
    return cluster.open_producer(
        "s", memory(9), rounds_per_shot=seamgrid.ENDLESS, core=10, buffer=5, substreams=4
    )


def add_shot(midway=lambda: None):
    with seamgrid.Cluster(lab.file) as cluster, open_producer(cluster) as producer:
        producer.append(events[:4000])
        producer.flush(60)
        saved = producer.acknowledged
        midway()
        producer.end_shot(events[4000:])
    return saved


def read_shot(consumer):
    parts = [consumer.read(60)]
    while not parts[-1].completes_shot and not parts[-1].sealed:
        parts.append(consumer.read(60))
    consumer.confirm(parts[-1])
    return parts[-1], np.concatenate([part.edges for part in parts]).tolist()


events = memory(3000).compile_detector_sampler(seed=1).sample(1)[0]
backed_up = add_shot(midway=lambda: back_up(lab, cells(lab, "s")[1]))
with seamgrid.Cluster(lab.file) as cluster:
    assert open_producer(cluster).position.shot == 1
restore(lab, cells(lab, "s")[1])
add_shot()
with seamgrid.Cluster(lab.file) as cluster:
    with cluster.open_consumer("s") as consumer:
        last, cut = read_shot(consumer)
        assert last.sealed and last.round + last.rounds >= backed_up > 990, (last, backed_up)
        try:
            raise AssertionError(f"it goes on with {consumer.read(60)}")
        except seamgrid.Error as error:
            assert "`recover` has lost its rounds" in str(error)
    with cluster.open_consumer("s") as consumer:
        last, whole = read_shot(consumer)
decoder = seamgrid.Decoder(seamgrid.Model.from_stim_circuit(memory(3000)).with_window(core=10, buffer=5))
assert sorted(whole) == sorted(decoder.decode_to_edges_array(events).tolist())
assert [edge for edge in cut if edge[0] < 3900] == [edge for edge in whole if edge[0] < 3900]
