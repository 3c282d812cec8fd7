# `recover` couldn't send a catalog of over 32 MiB

**Found by:** a model that wrote other code, reading the control port's limits.

**How it showed, and why:** With 40 jobs that each name 4,400 users, `recover` stopped every etcd, and then failed with a write
error. The rebuilt catalog travels in one request, and the port took 32 MiB.

**Fix:** The port takes 2 GiB from the administrator and the nodes, and 32 MiB from users as before.

**Test:** `test_the_owner_may_send_as_much_as_a_large_catalog`. The recovery of those 40 jobs was run once, and isn't in CI.
The test fails with the fix undone.

**Cost:** With `--shared`, every caller counts as a node, and may send that much.
