"""`recover --yes` changes nothing on a healthy cluster that was never restored, though a machine that `machine remove` gave up runs, and an old file names it.

CONTROL=1 uses the present file."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
adding = lab.spawn("machine", "add", "--id", 3, "--address", lab.address(3))
assert wait(lambda: lab.address(3) in lab.file.read_text(), 60)
shutil.copy(lab.file, TMP / "old.toml")
adding.terminate()  # The machine doesn't boot.
adding.wait()
assert lab.run("machine", "remove", 3)[0] == 0
lab.start(3, file=TMP / "old.toml")  # Later it does.
assert wait(lambda: " serves at " in (TMP / "node3.log").read_text(), 60)
present = lab.file
lab.file = present if CONTROL else TMP / "old.toml"
code, output = lab.run("recover", "--yes")
lab.file = present
assert sorted(lab.states()) == [0, 1, 2], f"the members are {lab.states()}: {output}"
