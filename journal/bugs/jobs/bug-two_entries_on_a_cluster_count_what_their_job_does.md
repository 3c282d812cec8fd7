# Two entries of one point drew other shots on a cluster

**Found by** a model that wrote none of the code, testing [the fix for several streams](bug-a_sweep_on_a_cluster_counts_what_its_job_does.md).
One entry had `max_shots`, and the other only `max_errors`. With one seed, `sweep --cluster` counted 23,611 errors, and the job 23,910. Both are fair samples.

**Cause.** Until those errors are found, no stream has a last shot, so each kept noise of its own.

**Fix.** All of a point's streams but the last take only their share of the rule that lasts longest. The last also follows the other rules. Whichever rule ends the point, its shots are then the job's first ones.

**Rejected.** Letting every stream pass its share would count shots twice. Noise that changes its key in mid-stream would cost every round a branch, and need a new stored place.

**Test.** Its script, in `tests/bugs/fixed`.

**Cost.** If another rule asks for more shots than that one, one stream makes the rest. Points with a clock, or with one rule, are as before.
