"""While the large packets of etcd's leader are lost, as behind a wrong MTU, the catalog takes a large change."""

import leads_hosts as lab  # isort: skip

import json

from common import TMP, command
from operator_lab import wait


def listed(what):
    return json.loads(command(what, "list", "--json", "--cluster", lab.FILE, check=False).stdout or "[]")


lab.found(3)  # Node 0 founds the catalog, and so leads its etcd.
(TMP / "w.toml").write_text(
    'name = "w"\nseconds = 3600\n[[streams]]\ncount = 20\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 10\nrate = 1\n'
)
for host in (1, 2):
    lab.drop(
        host,
        f"ip saddr {lab.ip(0)} tcp sport 7403 meta length > 1400",
        f"ip saddr {lab.ip(0)} tcp dport 7403 meta length > 1400",
    )
assert wait(lambda: command("submit", "w.toml", "--cluster", lab.FILE, check=False).returncode == 0, 240)
assert wait(lambda: len(listed("stream")) >= 20, 240, 2), f"the jobs are {listed('job')}"
