# Clients keep to cells that have no quorum

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** A client looks past its two cells only if none of their nodes answers, not if all answer that they are
unavailable. 17 and 19 of 40 openings failed.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
