"""While the large packets that one machine of three sends are lost, as behind a wrong MTU, a job ends and a stream opens. CONTROL=1 loses all that it sends."""

import leads_hosts as lab  # isort: skip

import json
import os
import time

import seamgrid
from common import TMP, command
from operator_lab import CONTROL, model, rows, wait

WHICH = "" if CONTROL else "meta length > 1400"


def state(job):
    shown = command("job", "list", "--json", "--cluster", lab.FILE, check=False)
    return next(
        (each["state"] for each in json.loads(shown.stdout or "[]") if each["id"] == job), shown.stderr
    )


lab.found(3)  # Node 0 founds the catalog, and so leads its etcd.
(TMP / "w.toml").write_text(
    'name = "w"\nseconds = 5\n[[streams]]\ncount = 20\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 10\nrate = 100\n'
)
for host in (1, 2, lab.CLIENT):
    lab.drop(host, f"ip saddr {lab.ip(0)} {WHICH}")
began, troubles = time.time(), []
done = command("submit", "w.toml", "--cluster", lab.FILE, check=False)
if done.returncode:
    troubles.append(done.stderr.splitlines()[-1])
elif not wait(lambda: state(done.stdout.split()[-1]) == "done", 40, 2):
    troubles.append(f"the job stays {state(done.stdout.split()[-1])}")
try:
    with seamgrid.Cluster(lab.FILE).open_producer("s", model()) as producer:
        producer.append_shots(rows(1, 0, 10))
        producer.flush(60)
except (seamgrid.Error, TimeoutError) as error:
    troubles.append(f"no stream opens: {error}")
nodes = [(node["state"], node["problem"]) for node in lab.status()]
assert not troubles, f"after {time.time() - began:.0f} s, {troubles}. The nodes are {nodes}"
