"""A user who is revoked takes no more of the cluster's time."""

import json

from admin_lab import CONTROL, TMP, Lab, time

lab = Lab(3, 'credentials = "credentials"')
assert lab.ask("user", "add", "ada", "--out", "ada").returncode == 0
(TMP / "w.toml").write_text(
    'name = "w"\nseconds = 600\n[[streams]]\ndistance = 3\np_bulk = 0.001\nrounds_per_shot = 9\nrate = 100'
)
job = lab.ask("submit", TMP / "w.toml", file=TMP / "ada/cluster.toml").stdout.split()[-1]
assert lab.ask("user", "revoke", "ada").returncode == 0
if CONTROL:
    lab.ask("job", "cancel", job)
time.sleep(20)
state = json.loads(lab.ask("job", "show", job, "--json").stdout)["state"]
assert state in ("cancelled", "failed"), f"her job is {state}"
