# A job that 0.2.0 had submitted failed where it should have waited

**Found by:** a model that wrote none of the code, testing the clients. It came from the check of a job's room, and 0.2.0 doesn't have it.

**How it showed, and why:** 0.2.0 doesn't say what room a run needs, so the queue started it. Once a generator had measured it, the catalog refused its streams because of the user's other jobs,
and the run failed with no shots.

**Fix:** The catalog records the room, and sends the run [back to the queue](../jobs/bug-a_job_that_lost_its_room_holds_up_no_other_user.md). Only a run that can't fit alone fails.

**Test:** `RacingPlans.QueueARunAgainWhoseRoomProvesToBeTaken`, seen failing without the fix. The finder's script passed five times after an upgrade, and once with an old `submit`. So did its controls.

**Cost:** Such a run loads its models again.
