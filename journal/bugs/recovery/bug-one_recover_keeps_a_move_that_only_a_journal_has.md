# After a loss in mid-move, `recover` had to be run twice

**Found by:** a model that wrote none of the code, testing restores. Most disks were lost while streams moved.

**How it showed:** `recover --yes` either ran into its timeout, or said that the cluster served while a stream waited for another `recover`. Nothing was lost.

**Cause:** A node saves its catalog up to two seconds late, so its journal had a later placement. It reports that only once a recovered catalog lacks the move too.

**Fix:** `recover` watches for that report, and then rebuilds once more.

**Not chosen:** Reporting every placement that is ahead of the copy. Any copy that merely lags would ask for a recovery.

**Test:** The script of this name, which puts the earlier catalog back, and so needs no luck.

**Cost:** Such a recovery founds etcd twice.

## `--gone` revoked no certificate

The same tester saw this by reading. A restore undid a removed machine's revocation, and its certificate opened etcd again. `recover --gone` now revokes it as `machine remove` does
(`test_gone_revokes_the_certificate_that_a_restore_brought_back`). If it is interrupted before that, `machine remove` finishes it.
