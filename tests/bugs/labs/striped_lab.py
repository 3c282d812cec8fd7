"""A striped stream "s" on an operator's cluster, whose corrections spell out their shots."""

from operator_lab import *


def write(lab, tag, shots, midway=lambda: None):
    """Adds a set of substreams with so many shots, and returns those."""
    with (
        seamgrid.Cluster(lab.file) as cluster,
        cluster.open_producer("s", model(1), substreams=4) as producer,
    ):
        first = producer.position.shot
        producer.append_shots(rows(tag, first, first + shots // 2))
        producer.flush(60)
        midway()
        producer.append_shots(rows(tag, first + shots // 2, first + shots))
    return [(tag, shot) for shot in range(first, first + shots)]


def read(lab, name, last):
    """The shots from the cursor on, up to `last`, and the errors after which the stream was opened again."""
    shots, errors = [], []
    with seamgrid.Cluster(lab.file) as cluster:
        while last not in shots[-1:] and len(errors) < 3:
            with cluster.open_consumer(name) as consumer:
                correction = None
                try:
                    while last not in shots[-1:]:
                        shots.append(spelled(correction := consumer.read(60)))
                except (seamgrid.Error, TimeoutError) as error:
                    errors.append(str(error))
                    say(error)
                if correction:
                    consumer.confirm(correction, b"tally")
    return shots, errors


def cells(lab, name):
    """The nodes that have that stream, or its head, and the others."""
    own = lab.streams()[name]["replicas"]
    return own, [node for node in lab.running if node not in own]


def back_up(lab, nodes):
    lab.stop(*nodes)
    lab.copy(*nodes)
    lab.start(*nodes)
    assert lab.serve(120)


def recover(lab):
    assert wait(lambda: "recover" in str(lab.status()), 120)
    code, output = lab.run("recover", "--yes")
    say(output)
    assert code == 0 and lab.serve(120), output
    return output


def restore(lab, nodes):
    lab.stop(*nodes)
    lab.put_back(*nodes)
    lab.start(*nodes)
    return recover(lab)
