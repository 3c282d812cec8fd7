# A node that refused rounds for its disk was `serving`

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** With under 512 MiB free, a node refused batches and jobs. `status` called it `serving`, and the others `safe_to_stop`. Stopping one stopped the streams.

**Cause:** Only placement heard that the disk was at its reserve.

**Fix:** The node reports it as its trouble, from which its state, `safe_to_stop` and the metric follow. `free_disk_bytes` goes by the journal's disk too.

**Test:** The end of `test_unread_rounds_are_refused_before_they_fill_the_journals_own_disk`.

**Cost:** `seamgrid up` on such a disk no longer sees its nodes serve.
