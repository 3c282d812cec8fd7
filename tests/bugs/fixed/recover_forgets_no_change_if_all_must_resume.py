"""With `resume = "all"`, a power loss and a dead machine lose no change to the catalog. CONTROL=1 lets the nodes save their copies first."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"\nresume = "all"')
assert lab.run("user", "add", "ada", "--out", "ada")[0] == 0
lab.write("kept", 1, 10)
lab.write("deleted", 2, 10)
assert lab.serve(120)
folders = list(TMP.glob("node*/control"))
for folder in [] if CONTROL else folders:
    folder.chmod(0o500)  # As if the power failed before the next save, which may be 2 s away.
assert lab.run("stream", "delete", "deleted")[0] == 0
assert wait(lambda: lab.run("user", "revoke", "ada")[0] == 0, 120)
(lab.stop if CONTROL else lab.kill)(0, 1, 2)
for folder in folders:
    folder.chmod(0o700)

lab.start(0, 1)
code, output = lab.run("recover", "--yes")
assert code == 0, output
revoked = [user["name"] for user in lab.json("user", "list") if user["revoked"]]
assert (revoked, list(lab.streams())) == (["ada"], ["kept"]), (revoked, list(lab.streams()), output)
assert lab.end_of("kept", 1) == 10
