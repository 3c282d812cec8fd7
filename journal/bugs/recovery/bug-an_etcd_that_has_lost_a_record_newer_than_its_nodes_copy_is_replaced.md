# One flipped bit in one etcd could make a stream vanish

**Found by:** the authors of the control plane, as a gap that they had never provoked.

**How it showed:** A stream was opened, and all nodes stopped before they had saved their copies of the catalog. One bit of the stream's key flipped in one etcd's database, which took
it out of the catalog's prefix. That node served, and told a consumer that there was no such stream.

**Cause:** A store was checked against its checksums and the node's copy. A record that is gone has no checksum, and a copy can't miss what it never had. A learner with no copy
was likewise content with whatever it was sent. Machines, jobs and older records of users weren't compared at all.

**Fix:** A store that starts ahead of the copy serves only once the copy has caught up through another node, or another voter's store agrees with it. A learner waits for the
copy. At equal revisions, machines, users and jobs are compared too.

**Wrong guess:** That any bit of the key would do. Most leave it within the prefix, where it is caught.

**Test:** `test_an_etcd_that_has_lost_a_record_newer_than_its_nodes_copy_is_replaced` and `History.SeesAJobOrARevocationThatAStoreHasLost`.

**Cost:** Such a start reads one more store. If just a quorum is up, their copies are all behind and one store is damaged, nobody knows which. They wait for another voter or for `recover`, and say so.
We provoked that twice on three nodes at ded6176b. The two didn't serve in 30 s, and each named the other's store. Starting the third ended it once, and `recover` once, with the stream whole. Without the damage the two served.
