# After `recover`, a replaced certificate works again

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A returning disk's word counts only if it has the same key as revoked. A user's record has no age, so
a renewal can't be told from an older key.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
