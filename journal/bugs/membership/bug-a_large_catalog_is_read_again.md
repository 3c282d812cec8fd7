# A catalog over 4 MiB couldn't be read with an old etcd

**Found by:** a model that wrote none of the code, testing what the program relies on.

**How it showed, and why:** The gateway of etcd before 3.4.17 passes at most 4 MiB, and the catalog was read in one range.

**Fix:** It is read in pages at one revision, and a page that is too large is halved.

**Test:** `RealEtcd.AListingIsWholeThroughAGatewayThatBoundsItsReplies`.

**Cost:** One more request for each 2,048 records.
