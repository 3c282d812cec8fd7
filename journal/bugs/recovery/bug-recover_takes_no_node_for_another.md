# `recover` made two members of one machine

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The cluster file had node 4 at an address where a restored machine ran node 3. `status` checks who answers for a member, but `recover` didn't for the machines that
only the file names. The machine counted twice towards its majority, and `recover` timed out.

**Fix:** Both use one check.

**Test:** `Recovery.TakesNoMemberForTheNewcomerAtItsAddress`.

**Cost:** None.
