# New streams are placed on machines that are down or full

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The node that places streams hears only its own cell, and takes no news for health. A full node still
answers, as `streams_avoid_nodes_with_full_disks` shows.

**Fix:** None yet, and none was tried.

**Test:** Its two scripts, which are expected to fail.

**Cost:** None known.
