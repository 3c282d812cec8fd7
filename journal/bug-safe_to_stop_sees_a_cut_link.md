# `safe_to_stop` is true for a node that bridges a cut link

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** It counts healthy nodes, and no report says who reaches whom.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
