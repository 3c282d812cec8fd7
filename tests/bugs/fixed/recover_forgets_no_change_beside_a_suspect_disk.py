"""After a power loss, with one machine dead and one disk put back, `recover` keeps the changes that the third has."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
assert lab.run("user", "add", "ada", "--out", "ada")[0] == 0
lab.write("kept", 1, 10)
lab.write("deleted", 2, 10)
assert lab.serve(120)
lab.kill(1)
lab.copy(1)
assert wait(lambda: lab.run("user", "limit", "ada", "--streams", 7)[0] == 0, 120)
folder = TMP / "node0" / "control"
folder.chmod(0o500)  # As if the power failed before the next save, which may be 2 s away.
assert lab.run("stream", "delete", "deleted")[0] == 0
assert wait(lambda: lab.run("user", "revoke", "ada")[0] == 0 or lab.json("user", "list")[0]["revoked"], 120)
lab.kill(0, 2)
folder.chmod(0o700)
lab.put_back(1)

lab.start(0, 1)
code, output = lab.run("recover", "--yes")
assert code == 0, output
revoked = [user["name"] for user in lab.json("user", "list") if user["revoked"]]
assert (revoked, list(lab.streams())) == (["ada"], ["kept"]), (revoked, list(lab.streams()), output)
assert lab.end_of("kept", 1) == 10
assert "Any change that only silent nodes or lost disks had is lost." in output, output
