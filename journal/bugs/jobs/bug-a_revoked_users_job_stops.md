# A revoked user's jobs ran on

**Found by:** a model that wrote none of the code, testing the operator's tools. The manual had told the administrator to cancel them.

**How it showed, and why:** Generators speak as nodes, so nothing asked whether a job's owner was still admitted.

**Fix:** The lead cancels every job whose owner is revoked, and starts none. The counts are kept. Such a job can't be extended.

**Tests:** `test_a_revoked_users_jobs_are_cancelled` and `Queue.ARevokedUsersRunNeitherStartsNorHoldsUpAnother`.

**Cost:** A field is appended to what a node tells its generator. Jobs of users who were revoked before the upgrade are cancelled after it.

**Rejected:** Cancelling in the revocation's own transaction. Many jobs' records may not fit in one, and `recover` revokes users too.
