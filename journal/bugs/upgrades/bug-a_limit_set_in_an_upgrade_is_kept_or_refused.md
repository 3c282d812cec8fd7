# Limits set in mid-upgrade were erased

**Found by:** a model that wrote none of the code, testing upgrades and long lives.

**How it showed, and why:** A node of the first release rewrote the user's record without the fields that it doesn't know.

**Fix:** `model_mib`, `weight` and `cores` are refused until the cluster is at version 2.

**Test:** `Plans.RefuseLimitsThatTheFirstReleaseWouldErase`.

**Cost:** None known.
