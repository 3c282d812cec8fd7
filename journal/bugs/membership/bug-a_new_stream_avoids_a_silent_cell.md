# A new client's stream is placed on a silent cell

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** A link that is still connecting is reported as up, with no load. 5 and 6 of 40 openings failed.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
