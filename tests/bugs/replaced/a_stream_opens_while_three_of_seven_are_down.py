"""A stream opens, and a job starts and ends, while three of seven machines are down. They are voters of the catalog.

CONTROL=1 kills one voter, and any machines that don't vote.
"""

import seamgrid
from admin_lab import CONTROL, MODEL, Lab, rows, wait

lab = Lab(7)
voters = lambda: [node["id"] for node in lab.status()["nodes"] if node["etcd_voter"]]
is_settled = lambda: all(node["safe_to_stop"] for node in lab.status()["nodes"]) and len(voters()) >= 5
assert wait(is_settled, 60)
first, second, third, *rest = voters()
with seamgrid.Cluster(lab.file) as cluster, cluster.open_producer("old", MODEL) as producer:
    lab.kill(*({*range(7)} - {second, third, *rest} if CONTROL else (first, second, third)))
    producer.append_shots(rows(1, 0, 10))
    producer.flush(30)  # A stream that is open goes on.
try:
    lab.write("new", 2, 10)
except seamgrid.Error as error:
    assert "no quorum" not in str(error), error
    raise
job = lab.submit(
    'name = "j"\n[[streams]]\ndistance = 3\np_bulk = 0.001\nrounds_per_shot = 3\nmax_shots = 100'
)
assert wait(lambda: lab.job(job).get("state") == "done", 60), lab.job(job)
