# A job of long whole shots never ended

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** Twelve streams stuck in mid-shot for want of room, and the job stayed `running`.

**Cause:** A run's room had the real shot of only one stream. Generators then took the producer's error for a lost stream, and bid again for ever.

**Fix:** The room has every stream's shot. A run that an earlier release accepted keeps the room that it had.

**What failed:** At first a hopeless refusal failed the stream. A model that wrote none of the code showed that a sweep of the same user causes one for a few seconds, which then failed a job for good. That was undone.
So a run whose limit was lowered, or that an earlier release accepted, can still wait until the limit is raised. The same tester found that queued runs were refused after an upgrade.

**Tests:** `test_whole_shots_that_do_not_fit_together_are_refused`, and the two after it.

**Cost:** Jobs whose shots together needed between one and two times the bound used to run, and are now refused.
