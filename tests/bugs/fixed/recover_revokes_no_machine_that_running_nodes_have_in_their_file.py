"""`recover --gone ID` with an old cluster file revokes no machine that runs and is in the running nodes' file. CONTROL=1 gives it the present file."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
old = shutil.copy(lab.file, TMP / "old.toml")
lab.start(0, 1, 2)
assert lab.serve() and lab.join(3, "add")[0] == 0
lab.stop(0, 1, 2, 3)
lab.put_back(0, 1, 2)
lab.start(0, 1, 2, 3)  # All with the present file.
present, lab.file = lab.file, lab.file if CONTROL else old
print(first := lab.run("recover", "--yes", "--gone", 3, "--timeout_s", 40))
lab.file = present
print(second := lab.run("recover", "--yes", "--timeout_s", 40))
assert wait(lambda: lab.states().get(3) == "serving", 30), (
    f"node 3 is shut out: {lab.states()}, {first}, {second}"
)
