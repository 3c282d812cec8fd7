# `up` on a copy took the original for it

**Found by:** a model that wrote none of the code, testing the operator's commands.

**How it showed, and why:** `up` took any answer at a node's address for that of the node that it had started.

**Fix:** The answer must come from that process. The copy's node then ends for want of its ports, and `up` says so.

**Test:** `test_up_on_a_copy_does_not_take_the_original_for_it`.

**Cost:** None known.
