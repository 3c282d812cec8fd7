"""A certificate that was revoked or replaced stays shut out after `recover`, if any disk remembers that. WHO=admin tries `--renew_admin`."""

from admin_lab import CONTROL, TMP, Lab, os, shutil, time

ADMIN = os.environ.get("WHO") == "admin"
lab = Lab(3, 'credentials = "credentials"')
assert lab.ask("user", "add", "ada", "--out", "leaked").returncode == 0
if ADMIN:
    shutil.copy(TMP / "credentials/client.pem", TMP / "leaked/credentials/client.pem")
admitted = lambda folder: lab.ask("stream", "list", file=TMP / folder / "cluster.toml").returncode == 0
assert admitted("leaked")
lab.stop(0)
lab.copy("node0", "backup")
lab.start(0)
assert lab.serve()

if ADMIN:
    assert lab.ask("credentials", "--renew_admin").returncode == 0
else:
    assert lab.ask("user", "revoke", "ada").returncode == 0
    if not CONTROL:
        assert lab.ask("user", "add", "ada", "--renew", "--out", "new").returncode == 0
assert not admitted("leaked")
time.sleep(3)

lab.kill(0, 1, 2)
lab.copy("backup", "node0")
lab.wipe(1)
lab.start(0, 1)
time.sleep(3)
if ADMIN:  # These disks know only the old certificate, so the operator uses that.
    shutil.copy(lab.file, TMP / "leaked/cluster.toml")
done = lab.ask("recover", "--yes", "--timeout_s", 60, file=TMP / "leaked/cluster.toml" if ADMIN else None)
assert done.returncode == 0, done.stderr
lab.start(2)  # Its disk is intact, and remembers.
time.sleep(20)
print(lab.problems(), lab.ask("recover", "--yes").stdout)
assert not admitted("leaked"), (
    f"the old certificate is let in again; the new one is let in: {admitted('.' if ADMIN else 'new')}"
)
