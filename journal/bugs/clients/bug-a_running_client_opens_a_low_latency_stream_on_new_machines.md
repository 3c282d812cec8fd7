# A client's new loops dialled machines that were gone

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** After every machine was replaced, a running client's first `low_latency` stream failed. Its loop starts when it is first needed, from the cluster file as it was first read. So did a forked child.

**Fix:** The first loop publishes the members that it follows, and each new loop or child starts from those. A child may take no lock of its parent's, so each distinct list is kept, and one atomic pointer names the latest.

**Test:** `test_new_loops_and_forked_children_know_the_new_machines`, seen failing without the fix.

**Cost:** A list of members in memory for each change of them.
