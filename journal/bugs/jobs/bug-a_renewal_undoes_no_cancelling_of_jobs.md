# A prompt renewal spared a revoked user's jobs

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The lead cancels the jobs of a user who is revoked. If the lead had just died and `user add --renew`
followed at once, as after a leak, no lead ever saw the revocation, and the jobs ran on.

**Fix:** `user add --renew` first cancels what a revoked user still has. She can't add a run meanwhile.

**Test:** `test_a_renewal_spares_no_job_that_the_lead_has_yet_to_cancel`, seen failing without the fix.

**Cost:** None.
