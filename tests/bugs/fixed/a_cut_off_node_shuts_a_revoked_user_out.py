"""`user revoke` fails while a node is cut off. Once it has succeeded, the user gets nothing from any node, even alone."""

import signal

from admin_lab import CONTROL, TMP, Lab, wait

lab = Lab(3, 'credentials = "credentials"')
assert lab.ask("user", "add", "ada", "--out", "ada").returncode == 0
if not CONTROL:
    lab.signal(2, signal.SIGSTOP)
    done = lab.ask("user", "revoke", "ada")
    assert done.returncode == 1, "it succeeded, though node 2 can still answer her"
    assert "node 2 hasn't heard" in done.stderr, done.stderr
    assert lab.ask("stream", "list", file=TMP / "ada/cluster.toml").returncode == 1
    lab.signal(2, signal.SIGCONT)
assert wait(lambda: lab.ask("user", "revoke", "ada").returncode == 0, 120)
lab.kill(0, 1)
assert wait(lambda: lab.states()[2] == "no_quorum", 120)
shown = lab.ask("status", file=TMP / "ada/cluster.toml")
assert "no_quorum" not in shown.stdout, "node 2 still answers her"
