# A node that had just started called a valid certificate unknown

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why.** While only a wiped node was up, a user was told that her certificate was "unknown or revoked", and to ask for another. The node judged by its own copy of the catalog, which was empty.

**Fix.** Until it has read the catalog, a node says that it can't check the certificate, unless it knows of a revocation. It refuses as before, so callers behave as they did.

**Test:** the script of this name, which failed without the fix. **Cost:** none.
