"""With `resume = "all"`, a snapshot that lacks only a change to the catalog loses nothing, though its other holder's etcd is slow to start.

CONTROL=1 leaves the disk current.
"""

from operator_lab import *

# Node 2's etcd doesn't start while this file exists.
hold, slow = TMP / "hold", TMP / "slow"
slow.mkdir()
(slow / "etcd").write_text(
    f'#!/bin/sh\nwhile [ "$1" != --version ] && [ -e {hold} ]; do /bin/sleep 0.1; done\nexec {shutil.which("etcd")} "$@"\n'
)
(slow / "etcd").chmod(0o755)
lab = Lab(
    3,
    'credentials = "credentials"\nresume = "all"',
    environments={2: {"PATH": f"{slow}:{os.environ['PATH']}"}},
)
assert lab.run("user", "add", "ada", "--out", "ada")[0] == 0
assert lab.serve(120)

# The nodes save no copy and no stamp from here on, as in the last second before a power loss.
lab.stop(1)
lab.signal(signal.SIGSTOP, 0, 2)
lab.copy(0, 2)
lab.signal(signal.SIGCONT, 0, 2)
revoked = lambda: [user["name"] for user in lab.json("user", "list", default="[]") if user["revoked"]]
assert wait(lambda: lab.run("user", "revoke", "ada") and revoked(), 120)
lab.kill(0, 2)
for n in (0, 2) if CONTROL else (2,):
    shutil.rmtree(TMP / f"copy{n}/control/etcd/member")
    shutil.copytree(TMP / f"node{n}/control/etcd/member", TMP / f"copy{n}/control/etcd/member")
lab.roll_back(0, 2)
lab.reboot(0, 1, 2)

hold.touch()
lab.start(0, 1, 2)
has_decided = lambda node: node["etcd_voter"] or "a quorum with node 2" in (node["problem"] or "")
assert wait(lambda: any(map(has_decided, lab.status()["nodes"])), 120), lab.status()["nodes"]
hold.unlink()
assert lab.serve(120), lab.status()["nodes"]
assert revoked() == ["ada"]
