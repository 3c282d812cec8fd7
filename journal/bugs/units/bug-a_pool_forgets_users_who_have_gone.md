# A pool kept an entry for every user that it had seen

**Found by:** a model that wrote none of the code, reading the units' code.

**How it showed, and why:** The fair queue never dropped an owner, and on a cluster without credentials any name is a user. Each took about 200 bytes.

**Fix:** Whenever the entries have doubled, those go that are no different from a newcomer's: no work, no debt, and no weight or limit.

**Test:** `FairQueue.ForgetsOwnersWhoHaveGoneButNoLimitOrWork`.

**Cost:** None known. An entry with a weight or a limit stays until the node restarts. Only an administrator makes those.
