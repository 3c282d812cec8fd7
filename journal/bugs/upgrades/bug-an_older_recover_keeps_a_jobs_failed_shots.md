# An older `recover` stripped the catalog of upgraded nodes

**Found by:** a model that wrote none of the code, testing upgrades and restores.

**How it showed, and why:** After 843e18f's `recover`, `job fetch` wrote no failed shots. The command rebuilds the catalog on its own machine, and so dropped every field that it lacked.

**Fix:** `RebuildCatalog` names the sender's program, and a node refuses an older one at the first request, before it stops its etcd. `recover` also refuses nodes that are newer than it.

**Not chosen:** Comparing it with the catalog's version. A node with an empty or old disk would accept, and its order to stop would spread to the others.

**Test:** `test_an_older_recover_rebuilds_no_catalog`, with 843e18f and c689fd7a.

**Cost:** Earlier releases ignore that refusal, so their `recover` runs into its timeout. The nodes' logs say why.
