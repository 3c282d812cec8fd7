# `recover` never ended if the intact disk was on an id that had moved

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Node 2's id was given to a machine at another address, and nodes 0 and 1 then got backups from before. `recover` founded the catalog on node 2, but the others
looked for it at their copies' address for good. They did ask the cluster file's address too, but only to learn whether their disks were another cluster's.

**Fix:** A node without a quorum takes the members from the latest copy of its cluster's catalog that it hears of, at either address.

**Test:** `test_recover_follows_a_reused_id_that_has_the_newest_disk`, which fails without the fix.

**Cost:** None.

**What failed:** The test first gave node 1 an empty directory, and passed without the fix, since such a node goes by the file.

**What is left:** The finder also saw old disks resume by themselves, while an id was at another address or an address had another id. The cluster then serves without that machine, and `recover` sees no work.
