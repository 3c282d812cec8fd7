# `recover` started a second catalog beside a partition

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** It needed only a majority of the nodes, and took the silent ones for gone. Three of them were etcd's
quorum, and went on opening streams, which the rebuilt catalog then superseded.

**Fix:** Each node reports the voters that it last knew. `recover` refuses while the silent nodes could be a quorum of any such
list, or of any list at all if no node has one.

**Test:** `test_recover_starts_no_catalog_beside_silent_voters`.

**Cost:** An operator who has lost a quorum's machines for good must start enough empty ones at their addresses first. The report
of etcd has one more field.
