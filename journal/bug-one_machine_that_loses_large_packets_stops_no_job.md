# A leader of etcd that loses its large packets stops the catalog

**Open, and no fix has been built.** A model that wrote none of the code found it, testing the core.

**How it shows:** One machine's packets of over 1,400 bytes are lost, as behind a wrong MTU. If it leads etcd, no change of the catalog succeeds after the first large one, and `status` shows all nodes as `serving`. Open streams go on, and nothing is lost.

**Cause, as inferred:** Raft's heartbeats and entries go by separate connections, so the leader keeps its office and answers reads. A node's health rests on reads alone.

**What a fix needs:** A leader whose writes keep timing out would have to step down. Slow disks look the same, and would then cause one election after another.

**Test:** `tests/bugs/open/one_machine_that_loses_large_packets_stops_no_job.py`.
