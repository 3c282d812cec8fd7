"""After `--renew_admin`, one `recover` reaches wiped nodes that start while it waits for them."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
assert lab.run("credentials", "--renew_admin")[0] == 0


def answers(node):
    return f"node {node} serves at" in (TMP / f"node{node}.log").read_text()


while True:
    lab.kill(0, 1)
    lab.wipe(0, 1)
    for node in (0, 1):
        (TMP / f"node{node}.log").unlink()
    assert wait(lambda: lab.states().get(2) == "no_quorum", 120)
    began, recover = time.time(), lab.spawn("recover")
    time.sleep(2)  # If it takes longer to start, it finds all nodes at once.
    lab.start(0, 1)
    assert wait(lambda: answers(0) and answers(1), 120)
    came_in_time = time.time() - began < 10  # It waits for 20 s. A machine that is too busy tries again.
    output = recover.communicate()[0]
    if came_in_time:
        break
assert recover.returncode == 0 and "No answer" not in output and "to be rebuilt" in output, output
