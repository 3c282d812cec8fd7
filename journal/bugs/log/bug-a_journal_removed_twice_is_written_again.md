# A journal that was removed twice ended its node

**Found by:** a model that wrote none of the code, testing the log.

**How it showed, and why:** Writing a removed segment back failed with `ENOENT` if the folder went again meanwhile. The node
ended, and with it the descriptors that held the only data.

**Fix:** Creating and putting back a segment start again after `ENOENT`, while the node's directory exists. A segment that is
reopened is never created empty.

**Test:** `test_journals_that_are_removed_again_and_again_come_back`.

**Cost:** None known.
