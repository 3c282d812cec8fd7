"""A restarted unit that stops in its first instructions blocks neither its node nor the node's other units."""

import os
import signal
import time
from pathlib import Path

from units_lab import CONTROL, Probe, started, units_of

nodes = started(1, units=4)
node = nodes.running[0].pid
probe = Probe(nodes)
children = Path(f"/proc/{node}/task/{node}/children")
for attempt in range(1, 31):
    known = set(children.read_text().split())
    os.kill(units_of(node)[-1], signal.SIGKILL)
    while not (new := set(children.read_text().split()) - known):
        pass
    if CONTROL:
        time.sleep(0.5)  # It has started by then.
    os.kill(unit := int(new.pop()), signal.SIGSTOP)
    wait = probe.wait(80)
    waits_in = Path(f"/proc/{node}/wchan").read_text()
    states = [each["state"] for each in nodes.status()]
    os.kill(unit, signal.SIGCONT)
    assert wait < 5, (
        f"try {attempt}: with 3 of 4 units healthy, a shot waited {wait:.0f} s. The node is {states}, in {waits_in}"
    )
    time.sleep(0.3)
