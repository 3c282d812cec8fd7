# A job whose window had no room never ended

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** As in `bug-a_job_keeps_within_its_users_room.md`.

**Fix:** The same check covers one stream's bound, and a long shot that is decoded whole.

**Test:** `JobPlans.ARunGetsNoStreamsWithoutRoomWhateverItsSubmitterSaid`.

**Cost:** The estimate is generous, so a whole shot that would just have fitted is refused.
