"""A node that has reached no other since a user was revoked doesn't answer her. CONTROL=1 lets it hear first."""

import signal

from admin_lab import CONTROL, TMP, Lab, wait

lab = Lab(3, 'credentials = "credentials"')
assert lab.ask("user", "add", "ada", "--out", "ada").returncode == 0
her_status = lambda: lab.ask("status", file=TMP / "ada/cluster.toml")
assert wait(lambda: her_status().returncode == 0, 120)
if not CONTROL:
    lab.signal(2, signal.SIGSTOP)
lab.ask("user", "revoke", "ada")
assert her_status().returncode == 1, "the revocation didn't stand"
if CONTROL:
    assert wait(lambda: lab.ask("user", "revoke", "ada").returncode == 0, 120)
lab.kill(0, 1, 2)
lab.start(2)
assert wait(lambda: lab.states()[2] == "no_quorum", 120)
assert "no_quorum" not in her_status().stdout, "node 2 still answers her"
