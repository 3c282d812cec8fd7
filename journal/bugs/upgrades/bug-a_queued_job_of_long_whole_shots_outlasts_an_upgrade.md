# An upgrade failed a queued job

**Found by:** a model that wrote none of the code, testing the fixes to jobs. No release had it.

**How it showed:** A run that 0.3.0 had accepted was refused its streams.

**Cause:** Its room was worked out again, by a newer rule.

**Fix:** It keeps the room that it was given.

**Test:** `test_a_run_keeps_the_room_that_an_earlier_release_gave_it`.
