# A returning earlier node dropped the new runs of splitting

**Found by** the author of [the fix that caused it](bug-a_job_ends_once_most_nodes_are_upgraded_though_one_is_dead.md).

**How it showed.** One node of three was upgraded, and another was down. The job showed new runs. The absent node returned with 0.3.0, the upgraded one was killed, and the result had none.

**Cause.** An earlier lead leaves successors out of a result, and can't be made to keep them. An absent node's release is unknown, so a lead either stopped the job or showed runs that could be lost.

**Fix.** Until it has heard enough upgraded generators to rule out an earlier majority, a lead runs both methods: each generator gets runs of its own. Only the earlier estimate is shown, which any lead keeps.
The successor's runs are saved too, and are in the result if an upgraded lead ends the run. The wait of 15 s is gone, and so is the giving way to an earlier lead.

**Rejected.** Running only the earlier method meanwhile would end jobs with its estimate whenever an upgraded node is down, and that can be many times too low.

**Wrong guess.** That the only other fix was to keep the earlier method in the program. Earlier generators still have it.

**Tests.** Its script, which failed before, and `SplitDealer.GoesOnWithBothMethods*`.

**Cost.** Meanwhile `job show` gives only the earlier estimate. It stands still if no earlier generator is up, as when a lead has never heard most machines.
