# A start that was refused replaced a running node's certificates

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A node that is started as root hands its directory over and copies its credentials there, and did so
before it took the directory's lock. Given a running node's directory by mistake, it was refused, but that node's etcd then showed
another cluster's certificate on each new connection.

**Fix:** The lock is taken before anything in the directory changes.

**Test:** `test_a_refused_start_changes_nothing_in_a_running_nodes_directory`, seen failing without the fix.

**Cost:** None.
