# A node with a small disk stayed `failing` after its streams were deleted

**Found by:** the scripts of earlier bugs, `a_small_disk_is_not_filled_for_good` and `a_full_journal_frees_what_is_deleted`, which c689fd7a passes.

**How it showed:** On a disk of 300 MB a node never showed `serving`, so whatever waited for that waited for ever.

**Cause:** [A fix](../limits/bug-safe_to_stop_counts_on_no_node_that_refuses_for_its_disk.md) made every node with under 512 MiB free `failing`, even one that had no stream to fail.

**Fix:** It is `failing` only while it has streams. It is unhealthy either way: `status` names the problem, its `--wait_s` fails, `seamgrid_healthy` is 0, and `safe_to_stop` doesn't count on it.
A reserve in proportion to the disk wasn't tried. etcd's log needs as much on a small disk as on a large one.

**Tests:** The end of `test_unread_rounds_are_refused_before_they_fill_the_journals_own_disk`. `a_job_starts_promptly_beside_a_nearly_full_disk` is as its finder wrote it again.

**Cost:** A user who isn't the administrator sees `failing` only if one of her own streams is on that node. She always sees the problem.
