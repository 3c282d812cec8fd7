# A renewal that 0.2.0 made doesn't hold after `recover`

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** That release lists no replaced keys, so a returning node's newer key can't be told from an older one.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail, and needs `$SECOND_RELEASE`.

**Cost:** None known.

**Left open:** A key that a recovery restored from a copy older than the returning node's could give way to that node's.
