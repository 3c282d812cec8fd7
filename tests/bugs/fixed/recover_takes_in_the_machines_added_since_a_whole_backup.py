"""After a whole backup from before `machine add` is restored with the present file, `recover` takes in the added machines."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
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
wait(lambda: list(lab.states().values()) == ["serving"] * 5, 60)
assert list(lab.states().values()) == ["serving"] * 5, (
    f"five run, and status has {lab.states()}; recover said: {output}"
)
