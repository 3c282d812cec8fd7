# Openings passed their user's limits beside a starting job, or streams of 0.2.0

**Found by:** a model that wrote none of the code, reviewing the tests that [the last fix to racing openings](bug-tiny_streams_that_race_a_large_one_keep_within_a_users_limit.md) replaced.

**How it showed:** Two unit tests failed when their old cases were put back. On real nodes, a user whose streams of 0.2.0 filled their room opened another just after the upgrade.
And while two of three generators were paused, a job took the room of a stream that had just been opened, in 5 of 5 tries. Thirty races without a pause showed nothing.

**Cause:** A job's streams had no sizes in their records, and nor have those of 0.2.0. A plan counted such a stream as the opener's own size, and a node as nothing until it had read its model.
A run that began after an opening was judged didn't stop that opening. And the lead went by surveys that could be older than the run's start.

**Fix:** Generators tell the lead the sizes, which go into the job's records. A plan sends an opening back to its node if a newer stream of another model has no sizes, or if a run of the user has begun to open.
That beginning also writes the key on which the user's openings depend. A node that has yet to read the model of a user's stream without sizes leaves that user's openings to other nodes, or for later.
It stops waiting once six searches have failed, so a lost model blocks nobody. Before it creates streams, the lead also checks the room by the nodes that have loaded the run, which know all earlier openings.

A node that still runs 0.2.0 checks no race, so an opening through it can pass a limit as it always could.

**Test:** `PlansBesideAStreamWithoutSizes.*`, `RacingPlans.TakeNoRoomThatARunWasPromisedMeanwhile`, `HeldStreamsTest.AStreamWithoutSizesLeavesItsUsersRoomUnknownUntilItsModelIsRead`,
`HeldStreamsTest.AModelThatIsNowhereIsWaitedForOnlyThroughSomeSearches` and `test_a_job_leaves_the_room_to_a_stream_that_was_opened_just_before`.

**Cost:** After a restart, a user with streams of 0.2.0 opens none through that node until it has read their models. With the default limit of 4 GiB full, in 1,533 models, a lone node on a busy machine
took 18 s to answer, against 0.6 s. A generator's report has one more field.
