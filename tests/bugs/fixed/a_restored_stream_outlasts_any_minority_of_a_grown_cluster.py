"""Without `replicas`, a stream that `recover` restored into a cluster that has grown goes on while any minority is down."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
for n in range(3):  # One stopped node at a time.
    lab.stop(n)
    lab.copy(n)
    lab.start(n)
    assert lab.serve()
for n in (3, 4):
    code, output = lab.join(n, "add")
    assert code == 0, output
if not CONTROL:  # The manual's steps: the present file, and empty directories where there is no copy.
    lab.stop(*range(5))
    lab.wipe(3, 4)
    lab.put_back(0, 1, 2)
    lab.start(*range(5))
    code, output = lab.run("recover", "--yes")
    say(output)
    assert code == 0, output
assert lab.serve() and list(lab.states().values()) == ["serving"] * 5
lab.write("night", 1, 20)
wait(lambda: len(lab.streams()["night"]["replicas"]) == 5, 60)
replicas = lab.streams()["night"]["replicas"]
say(lab.status()["promise"])
lab.kill(0, 1)
assert lab.end_of("night", 1) == 20, (
    f"two of five are down, and the stream, which is on {replicas}, stands still"
)
