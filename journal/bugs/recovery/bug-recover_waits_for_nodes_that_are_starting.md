# `recover` took nodes that were starting for absent

**Found by:** CI, where `test_recover_keeps_the_fuller_of_a_runs_two_results` failed now and then. Another test had failed in the same way before.

**How it showed, and why:** The manual says to start the nodes and run `recover`. A node that doesn't listen yet refuses the connection at once, and the nodes that did answer
already knew that they were stuck. So `recover` judged straight away. It said that too few nodes answer, or that none has a catalog, or went on without the
node that had the newest data. We saw nothing lost.

**Fix:** Unless the catalog is sound, `recover` waits for every silent node, within the limit that it already had for a cluster that has just started.

**Test:** `Recovery.WaitsForStartingNodesBeforeItRebuildsWithoutThem`. On real nodes, with one or two of three started 2 s late, `recover` failed before the fix and passed five times of five after it.

**Cost:** With a stuck catalog and a node that really is away, `recover` takes 20 s longer.

**A wrong guess:** We first blamed only the other test, and made it wait. The two tests in `test_job_files.py` did wait, but for a process id, which `status` also finds for a local node that
doesn't answer. They now wait for an answer.
