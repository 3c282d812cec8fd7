# A minority ended a job, and the result was lost with it

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

Three of eight nodes took no connections from the rest. They ended a cancelled run of 72 million shots, and were killed.
[Letting a lead make do](../../decisions/jobs-without-a-majority.md) caused it. That entry has the cause, the fix and the cost. `JobWaits.ForTheMajorityIfThatOnlyCannotReachTheRest` shows it.
