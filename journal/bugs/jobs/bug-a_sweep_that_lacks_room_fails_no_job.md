# A short sweep failed its user's job

**Found by:** a model that wrote none of the code, testing the fixes to jobs. No release had it.

**How it showed:** While a sweep of 5 s filled her room, her job of whole shots failed with none.

**Cause:** A fix had made any refusal of a shot final, though room may come back.

**Fix:** That was undone. [Jobs that can never fit](bug-a_job_that_can_never_fit_fails.md) fail in another way.

**Test:** `test_a_job_whose_shots_lack_room_goes_on_once_they_have_it`.
