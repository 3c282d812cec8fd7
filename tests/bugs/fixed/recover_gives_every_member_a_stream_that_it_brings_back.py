"""Without `replicas`, a deleted stream that `recover` brings back is on the machines that came since, too."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve(120)
assert lab.run("stream", "delete", "night")[0] == 0
assert lab.join(3, "add", timeout_s=240)[0] == 0 and lab.join(4, "add", timeout_s=240)[0] == 0
lab.stop(0, 1, 2, 3, 4)
lab.put_back(0, 1, 2)
lab.start(0, 1, 2, 3, 4)
assert wait(lambda: "to be rebuilt" in (said := lab.run("recover")[1]) and "No answer" not in said, 120)

code, output = lab.run("recover", "--yes")
assert code == 0, output
assert wait(lambda: sorted(lab.streams().get("night", {}).get("replicas", [])) == [0, 1, 2, 3, 4], 60), output
assert lab.read("night", 10, 120) == [(1, shot) for shot in range(10)]
