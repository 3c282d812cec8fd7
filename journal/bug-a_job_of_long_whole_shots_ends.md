# A job of long whole shots never ended

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** Twelve streams stuck in mid-shot for want of room, and the job stayed `running`.

**Cause:** A run's room had the real shot of only one stream. Generators then took the producer's error for a lost stream, and bid again for ever.

**Fix:** The room has every stream's shot. An obstacle of a producer that still has its stream fails the stream, with that cause.

**Tests:** `test_whole_shots_that_do_not_fit_together_are_refused` and `test_a_job_fails_if_a_lowered_limit_leaves_its_shots_no_room`.

**Cost:** Jobs whose shots together needed between one and two times the bound used to run, and are now refused.
