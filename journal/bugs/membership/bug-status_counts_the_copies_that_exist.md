# `status` overstated the copies

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Its promise came from the cluster file's `replicas`, which holds only for new streams.

**Fix:** It gives the fewest copies that any stream has.

**Test:** `ClusterStatus.PromisesOnlyTheCopiesThatEveryStreamHas`.

**Cost:** None known.
