# A revoked certificate worked on a node that hadn't heard of it

**Found by:** reading. It was a documented limit.

**How it showed, and why:** A node tells who is calling by its own copy of the catalog. One that started with an old or empty disk, or was cut off,
admitted a revoked user or a replaced administrator. A change that it took from them was then made to the present catalog, with no second look.

**Fix:** With credentials, a node gives no client its streams or jobs until it has read the catalog since its start. Every change to the catalog
identifies its caller again, by the revision that it is planned on, and commits only if that user's record is unchanged.

**Tests:** `test_a_node_that_missed_a_revocation_admits_nobody_until_it_has_read_the_catalog` and
`Credentials.ACallerWhomAnOldCopyAdmittedChangesNothing`.

**Cost:** With credentials, a node that restarts while etcd has no quorum serves no client until it has one. `status` and `recover` still work there,
since they are needed then, and so go by the old copy.

A node that is cut off while it runs has [its own file](bug-a_cut_off_node_shuts_a_revoked_user_out.md).
