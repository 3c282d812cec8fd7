# One job locked every other user out

**Found by:** a model that wrote none of the code, testing the guards.

**How it showed, and why:** A job's streams were created past the check for room, so they reserved several times their user's
bound.

**Fix:** A run's record has the room that it needs. `submit` and the catalog refuse one that can never fit, and the queue holds
one back while other runs have the room. A generator works the figure out again from the models, and the catalog checks that
before it creates any stream.

**Test:** `test_a_job_keeps_within_its_users_room` in `tests/job/test_job_faults.py`,
`JobPlans.ARunGetsNoStreamsWithoutRoomWhateverItsSubmitterSaid` and `Queue.ARunWaitsForTheRoomThatOthersHold`.

**Cost:** Streams are created only once a generator has loaded the models. A field is appended to a run's record. A job from an
older `submit` fails where a newer one would wait.

## Beside a sweep

That counted only other jobs, so a user who opened a sweep first could hold twice their bound.

**Fix:** Nodes tell the lead what each user's other streams hold, and the queue counts that. Once a run is opening, nodes count its room against
new streams. The lead looks once more before it creates the run's, by reports made since then, so of a sweep and a job that start together one waits or is refused.

**Tests:** `test_a_job_waits_for_the_room_that_a_sweep_holds` and `Queue.ARunWaitsForTheRoomThatOtherStreamsHold`.

**Cost:** A job stays queued for as long as its user's unread streams hold the room. While a generator runs, its node sums its streams ten times a second.
