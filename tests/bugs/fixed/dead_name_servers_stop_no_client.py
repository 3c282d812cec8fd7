"""With one of two name servers dead, new and forked clients connect. With both dead, a process that knows the
names still makes new connections."""

from named_nodes import SERVERS, NamedLab, dead_servers  # isort: skip

import os

import stim

import seamgrid

lab = NamedLab()
circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=3, rounds=3, before_measure_flip_probability=0.01
)


def save_shots(name: str) -> None:
    with seamgrid.Cluster(lab.file).open_producer(name, circuit) as producer:
        producer.append_shots(circuit.compile_detector_sampler(seed=1).sample(10))


dead_servers.add(SERVERS[0])
assert lab.decodes(), "a new client can't connect while the first name server is dead"
save_shots("parent")
if (child := os.fork()) == 0:  # The parent is asking for the names again.
    try:
        save_shots("child")
        os._exit(0)
    finally:
        os._exit(1)
assert os.waitpid(child, 0)[1] == 0, "a forked client can't connect"

dead_servers.add(SERVERS[1])
save_shots("without name servers")
