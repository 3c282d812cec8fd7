# `recover` times out if the only copy's disk was full at its node's start

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** The stream stays in doubt, and can't be opened. A disk that fills after the start does no harm, and
nothing is lost once there is room. The cause wasn't traced.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
