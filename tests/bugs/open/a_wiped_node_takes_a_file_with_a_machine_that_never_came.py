"""Wiped nodes serve clients, though their old cluster file names a machine that never came. CONTROL=1 gives them the present file."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 10)
adding = lab.spawn("machine", "add", "--id", 9, "--address", lab.address(9))
assert wait(lambda: lab.address(9) in lab.file.read_text(), 120)
shutil.copy(lab.file, TMP / "old.toml")
adding.terminate()  # The machine is dead on arrival.
adding.wait()
assert lab.run("machine", "remove", 9)[0] == 0
assert lab.join(4, "add", timeout_s=240)[0] == 0
assert lab.join(5, "replace", 0, timeout_s=240)[0] == 0
lab.stop(0, 1)
lab.wipe(1)
lab.start(1, file=None if CONTROL else TMP / "old.toml")
assert lab.serve(120)
lab.stop(2)
try:
    lab.write("s", 1, 20)
except (seamgrid.Error, TimeoutError) as error:
    raise AssertionError(repr(error)) from None
