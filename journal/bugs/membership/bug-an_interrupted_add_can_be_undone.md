# An interrupted `machine add` left a member that couldn't be taken out

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Run again, the command took the machine for an old member and kept it. `machine remove` waited to
drain it, which needs a health that the extra member had taken away.

**Fix:** A draining member that has never served is taken out when its wait ends, and removed without a drain.

**Test:** `test_a_machine_that_never_came_is_taken_out_again`.

**Cost:** None known.
