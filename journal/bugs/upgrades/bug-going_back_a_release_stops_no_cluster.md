# After going back a release, intact disks were called old

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The fix for [an old etcd folder](../membership/bug-an_old_etcd_folder_hides_no_stream.md) compared its mark with the
saved catalog. The release before saves the catalog and leaves the mark.

**Fix:** The mark is written inside etcd's folder and then beside it, and those two are compared.

**Test:** `test_a_release_that_moves_no_mark_makes_no_etcd_old`.

**Cost:** A second synced file for each save of the catalog.
