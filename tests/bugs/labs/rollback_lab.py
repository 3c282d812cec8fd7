"""A disk that goes back where no running node can tell."""

from operator_lab import *


def roll_back_beside_a_laggard(lab, reboots):
    """Only nodes 0 and 1 get half of one stream, and all of another. Then node 0 goes back, and starts with node 2."""
    lab.write("early", 1, 10)
    assert lab.serve(120)
    lab.stop(2)
    lab.signal(signal.SIGSTOP, 0)
    lab.copy(0)
    lab.signal(signal.SIGCONT, 0)
    lab.write("early", 1, 20)
    lab.write("late", 2, 10)
    lab.stop(0, 1)
    if not CONTROL:
        lab.roll_back(0)
    if reboots:
        lab.reboot(0)
    lab.start(0, 2)


def waits_for_node_1(lab):
    """Whether node 0 comes to say so, with no node serving the catalog meanwhile."""

    def has_decided():
        found[:] = lab.status()["nodes"]
        return is_served() or any("first start node 1" in (node["problem"] or "") for node in found)

    found = []
    is_served = lambda: any(node["etcd_voter"] for node in found)
    return wait(has_decided, 120) and not is_served()
