"""If a job's run fails while another is queued behind it, `job wait` still says that something failed."""

import json
import time

from common import TMP, command

TMP.chmod(0o777)  # A node that root starts becomes another user.
CLUSTER = ("--cluster", "cluster/cluster.toml")
POINT = 'name = "check"\n[[streams]]\nmodules = [1, 1]\np_bulk = 0.01\nrounds_per_shot = 5\n'
(TMP / "long.toml").write_text(POINT + "distance = 3\nrate = 1000\nmax_shots = 1000000\n")
(TMP / "short.toml").write_text(POINT + "distance = 5\nmax_shots = 1000\n")

command("up", "--dir", "cluster", "--units", 1)
try:
    job = command("submit", "long.toml", *CLUSTER).stdout.split()[-1]
    command("job", "extend", job, "short.toml", *CLUSTER)
    while not json.loads(command("job", "show", job, "--json", *CLUSTER).stdout)["points"][0]["shots"]:
        time.sleep(0.2)
    command("stream", "delete", f"job-{job}-1-0", *CLUSTER)
    waited = command("job", "wait", job, *CLUSTER, check=False)
    shown = json.loads(command("job", "show", job, "--json", *CLUSTER).stdout)
finally:
    command("down", "--dir", "cluster", check=False)
shots = next(point["shots"] for point in shown["points"] if point["d"] == 3)
assert waited.returncode == 1, (
    f"the first run failed at {shots} of 1,000,000 shots, but `job wait` says '{waited.stdout.strip()}' with status 0, "
    f"and `job show` has the state {shown['state']!r} and the failure {shown['failure']!r}"
)
