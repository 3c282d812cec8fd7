# A full disk on the first node keeps a cluster from starting

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

The Slurm script requeues after five waits. With the same fault on the last node, the job runs.

**Cause, as read.** `founder` picks that node, though its etcd can't start.

**Test.** `tests/bugs/open/slurm_starts_though_its_first_machines_disk_is_full.py`.
