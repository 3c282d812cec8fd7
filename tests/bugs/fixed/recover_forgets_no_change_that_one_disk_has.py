"""After a power loss, with one node of three wiped and one dead, `recover` keeps what only the third's etcd has."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
assert lab.run("user", "add", "ada", "--out", "ada")[0] == 0
lab.write("kept", 1, 10)
lab.write("deleted", 2, 10)
assert lab.serve(120)
lab.kill(1)  # So that every change needs node 0.
assert wait(lambda: lab.run("user", "limit", "ada", "--streams", 7)[0] == 0, 120)
folder = TMP / "node0" / "control"
folder.chmod(0o500)  # As if the power failed before the next save, which may be 2 s away.
assert lab.run("stream", "delete", "deleted")[0] == 0
assert lab.run("user", "add", "bob", "--out", "bob")[0] == 0
assert wait(lambda: lab.run("user", "revoke", "ada")[0] == 0 or lab.json("user", "list")[0]["revoked"], 120)
lab.kill(0, 2)
folder.chmod(0o700)
lab.wipe(1)

lab.start(0, 1)
code, output = lab.run("recover", "--yes")
assert "the catalog serves, but streams wait for node 2" in output, output
users = {user["name"]: user["revoked"] for user in lab.json("user", "list")}
assert (users.get("ada"), users.get("bob")) == (True, False), (users, output)
assert list(lab.streams()) == ["kept"], output

lab.wipe(2)
lab.start(2)
code, output = lab.run("recover", "--yes")
assert code == 0 and list(lab.streams()) == ["kept"], output
assert lab.end_of("kept", 1) == 10
