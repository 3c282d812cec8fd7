"""`--renew_admin` works after a restore, though the file's lowest id was used again since the backup, and so is no member."""

from operator_lab import *


def must(result):
    assert result[0] == 0, result[1].strip()


lab = Lab(4, 'credentials = "credentials"')
lab.write("night", 1, 10)
must(lab.run("machine", "remove", 0))
lab.kill(0)
lab.wipe(0)
assert lab.serve()
lab.stop(1, 2, 3)
lab.copy(1, 2, 3)
lab.start(1, 2, 3)
assert lab.serve()
must(lab.join(0, "add"))
must(lab.run("credentials", "--renew_admin"))
lab.stop(0, 1, 2, 3)
lab.wipe(0)
lab.put_back(1, 2, 3)
lab.start(0, 1, 2, 3)
assert wait(lambda: lab.run("recover", "--yes")[0] == 0, 120)
must(lab.run("credentials", "--renew_admin"))
assert lab.end_of("night", 1) == 10
