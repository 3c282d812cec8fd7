"""A wiped node that has yet to read the catalog says so to a valid user, and doesn't send her for another certificate."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
assert lab.run("user", "add", "ada", "--out", TMP / "ada")[0] == 0
lab.stop(0, 1, 2)
lab.wipe(0)
lab.start(0)
lab.file = TMP / "ada/cluster.toml"
said = []
assert wait(lambda: said.append(lab.run("status")[1]) or "user:ada" in said[-1], 120), said[-1]
assert "yet to read the catalog" in said[-1] and "revoked" not in said[-1], said[-1]
