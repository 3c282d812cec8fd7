"""`recover --yes --gone ID` changes nothing on a healthy cluster, and names the command that revokes a spare's certificate."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write_file(range(4))
assert lab.run("credentials")[0] == 0
lab.write_file(range(3))

code, output = lab.run("recover", "--yes", "--gone", 3)
assert code == 0 and "nothing was changed" in output and "machine remove 3" in output, output
code, output = lab.run("machine", "remove", 3)
assert code == 0, output
assert lab.serve(120)
code, output = lab.run("recover", "--gone", 3)
assert code == 0 and "certificate" not in output, output
