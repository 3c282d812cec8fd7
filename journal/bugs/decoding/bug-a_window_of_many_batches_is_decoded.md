# A window of a million batches killed units for ever

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** A unit read its orders with the limit on lists that is meant for strangers' messages. It exited, which
counts as bad luck, so the window was retried without end.

**Fix:** A pool and its units read each other without that limit. A window's batches count towards the size that may be lent.

**Test:** `StoredOrders.LoadsAWindowOfMoreBatchesThanAMessageMayHave`.

**Cost:** None known.
