# Host names that pointed at the wrong nodes ended open streams

**Found by:** a model that wrote none of the code, testing the operator's tools, and then another, testing the clients.

**How it showed:** Three machines swapped addresses, and their names followed 25 s later. An open producer and consumer failed for good, with "this is node 1 of
cluster ...". The manual says that they carry on after an outage.

**Cause:** A node rejects a `Hello` that is meant for another. The client took that for the cluster's verdict on it, as it does a revocation.

**Fix:** Such a rejection counts only for a client that no node has ever welcomed, whose cluster file is likely wrong. It is known by the start of its reason,
which all releases word alike.

**Test:** `Rejections.ByOtherNodesThanWereMeantAreAnOutage`. On real nodes, the stream went on once the names were right.

**Cost:** A client whose cluster is replaced by one of another name, at the same addresses, gets timeouts in place of that error.
