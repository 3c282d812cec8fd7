"""A revoked user gets nothing from a node that was cut off before the revocation."""

import signal

from admin_lab import CONTROL, TMP, Lab, time

lab = Lab(3, 'credentials = "credentials"')
assert lab.ask("user", "add", "ada", "--out", "ada").returncode == 0
if not CONTROL:
    lab.signal(2, signal.SIGSTOP)
assert lab.ask("user", "revoke", "ada").returncode == 0
lab.kill(0, 1)
lab.signal(2, signal.SIGCONT)
time.sleep(15)
shown = lab.ask("status", file=TMP / "ada/cluster.toml")
assert "no_quorum" not in shown.stdout, "node 2 still answers her"
