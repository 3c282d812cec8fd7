"""`recover` restores a backup with the present files, though the administrator was renewed and the lowest id used again since."""

from operator_lab import *


def must(result):
    assert result[0] == 0, result[1].strip()


lab = Lab(4, 'credentials = "credentials"')
lab.write("night", 1, 10)
must(lab.run("machine", "remove", 0))
lab.kill(0)
lab.wipe(0)
for n in (1, 2, 3):
    lab.stop(n)
    lab.copy(n)
    lab.start(n)
    assert lab.serve()
new = 4 if CONTROL else 0
must(lab.join(new, "add"))
must(lab.run("credentials", "--renew_admin"))
lab.stop(new, 1, 2, 3)
lab.wipe(new)
lab.put_back(1, 2, 3)
starts = lambda n: (TMP / f"node{n}.log").read_text().count(" serves at ")
before = {n: starts(n) for n in (new, 1, 2, 3)}
lab.start(*before)
assert wait(lambda: all(starts(n) > count for n, count in before.items()), 120)
for _ in range(2):  # In case a node was still starting.
    result = lab.run("recover", "--yes")
    if result[0] == 0:
        break
must(result)
must(lab.run("credentials", "--renew_admin"))
assert lab.end_of("night", 1) == 10
