# One old `control/etcd` hid a stream

**Found by:** a model that wrote none of the code, testing the promises with a recorded history.

**How it showed, and why:** The journal vouched for the age of `control/catalog`, but nothing did for etcd's folder. Beside a node
that had missed an opening, it made a quorum without that stream.

**Fix:** Before each save of the catalog, its revision is synced into etcd's folder. A folder whose mark is behind the saved
catalog is old: it doesn't vote, and is never marked again. One with no mark is trusted.

**Test:** `test_an_old_etcd_folder_alone_hides_no_stream`.

**Cost:** One more synced file for each save of the catalog.
