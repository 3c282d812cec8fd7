"""What the checks of units share."""

import os
import time
from pathlib import Path

from nodes import CIRCUIT, Nodes, shots

CONTROL = bool(os.environ.get("CONTROL"))


def started(count, units):
    nodes = Nodes(count, units)
    for n in range(count):
        nodes.start(n)
    assert nodes.serve(range(count))
    return nodes


def units_of(pid):
    """The unit processes of a node or a command, in the order of their numbers."""
    found = {}
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in listing.read_text().split():
            words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
            if words[1:2] == ["unit"]:
                found[int(words[2])] = int(child)
    return [found[number] for number in sorted(found)]


class Probe:
    """A stream of small shots, one at a time."""

    def __init__(self, nodes, name="probe", **options):
        self.cluster, self.shot = nodes.client(), shots(1)
        self.producer = self.cluster.open_producer(name, CIRCUIT, **options)
        self.consumer = self.cluster.open_consumer(name)

    def wait(self, most):
        """The seconds from sending a shot to its correction, or `most`."""
        self.producer.append_shots(self.shot)
        start = time.time()
        try:
            self.consumer.confirm(self.consumer.read(most))
        except TimeoutError:
            return most
        return time.time() - start

    def worst_wait(self, seconds, most):
        end, worst = time.time() + seconds, 0
        while time.time() < end and worst < most:
            worst = max(worst, self.wait(most))
            time.sleep(0.02)
        return worst
