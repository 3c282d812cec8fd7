# A node with credentials exited on a full disk

**Found by:** a model that wrote none of the code, testing the log.

**How it showed, and why:** A node that leaves root copied its certificates into its directory at every start.

**Fix:** It writes only those that have changed.

**Test:** `test_a_restart_writes_no_credentials_again`.

**Cost:** None known.

**Left open:** A first start, or one with new certificates, still needs room for them.
