# A replaced catalog's deletions destroyed rounds unnamed

**Found by:** two models that wrote none of the code, one testing restores, and one following stated limits.

**How it showed:** A restore brought a deleted stream back, and it took 100 more shots. A node that still knew of the deletion returned,
and after `recover` the stream was gone without a word. So was an intact node's stream, once a restored history had forgotten where it forked.

**Cause:** A node discarded any stream that the catalog counted as deleted. That is right only if the catalog descends from the one under which
the stream was last written.

**Fix:** `recover` keeps such streams where it can tell. Beneath that, a node never discards rounds for a deletion that comes with a recovery or
with another history. It sets them aside, and names the stream until `recover` has reported it. Temporary streams are still discarded.

**Not chosen:** Naming only streams that grew after they resumed. The intact node's stream never resumed.

**Test:** `tests/disks/test_undone_deletions.py`.

**Cost:** A stream that was rightly deleted is named too, if a node hears of that only together with a recovery. That happens if it was deleted
between two nodes' backups, or while a node stayed away through `recover`.
