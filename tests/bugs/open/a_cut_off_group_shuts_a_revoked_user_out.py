"""A revoked user gets nothing from two of her stream's three replicas that were cut off before the revocation."""

import signal

import seamgrid
from admin_lab import CONTROL, MODEL, TMP, Lab, rows, time

lab = Lab(5, 'credentials = "credentials"\nreplicas = 3')
assert lab.ask("user", "add", "ada", "--out", "ada").returncode == 0
with seamgrid.Cluster(TMP / "ada/cluster.toml") as cluster, cluster.open_producer("s", MODEL) as producer:
    producer.append_shots(rows(1, 0, 10))
    producer.flush(30)
time.sleep(2)
group = lab.streams()["s"]["replicas"][:2]
for n in group[: 1 if CONTROL else 2]:
    lab.signal(n, signal.SIGSTOP)
assert lab.ask("user", "revoke", "ada").returncode == 0
time.sleep(2)
lab.kill(*set(range(5)) - set(group))
for n in group:
    lab.signal(n, signal.SIGCONT)
time.sleep(15)
shown = lab.ask("status", file=TMP / "ada/cluster.toml")
assert "no_quorum" not in shown.stdout, f"nodes {group} still answer her"
