# One job locked every other user out

**Found by:** a model that wrote none of the code, testing the guards.

**How it showed, and why:** A job's streams were created past the check for room, so they reserved several times their user's
bound.

**Fix:** A run's record has the room that it needs. `submit` and the catalog refuse one that can never fit, and the queue holds
one back while other runs have the room. A generator works the figure out again from the models, and the catalog checks that
before it creates any stream.

**Test:** `test_a_job_keeps_within_its_users_room` in `tests/test_job_faults.py`,
`JobPlans.ARunGetsNoStreamsWithoutRoomWhateverItsSubmitterSaid` and `Queue.ARunWaitsForTheRoomThatOthersHold`.

**Cost:** Streams are created only once a generator has loaded the models. A field is appended to a run's record. A job from an
older `submit` fails where a newer one would wait.

**Left open:** What sweeps and other streams hold isn't counted, so a user who opens those first can reach twice their bound.
