# Two entries of one point draw other shots on a cluster

**Open.** **Found by** a model that wrote none of the code, testing [the fix for several streams](bug-a_sweep_on_a_cluster_counts_what_its_job_does.md).
One entry had `max_shots`, and the other only `max_errors`. With one seed, `sweep --cluster` counted 23,611 errors, and the job 23,910. Both are fair samples.

**Cause,** by reading. Until those errors are found, no stream has a last shot, so each keeps noise of its own.

**Weighed, and not built.** Dealing them the shares of `max_shots` anyway would count shots twice whenever the errors take longer. A fix must deal shots in turn, or as they are needed.

**Test.** Its script, in `tests/bugs/open`.
