# A returning node undid a later revocation

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** A user was revoked after `recover`. A node then returned that knew of an earlier renewal, and its
whole record replaced the catalog's. This came with the fix for replaced certificates.

**Fix:** The later key is taken, and a revocation stays.

**Test:** `Rebuild.AnEarlierRenewalUndoesNoRevocation`.
It fails with the fix undone.

**Cost:** A user who was revoked before the backup and renewed after it must be renewed again.
