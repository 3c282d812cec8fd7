# Circuits of different lengths had one `noise_id`

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** `analyze` added two users' circuits of 10 and 100 rounds into one point, and a file that was written again with
more rounds superseded its old point.

**Cause:** The hash covers the folded noise, which shots of any length share.

**Fix:** `noise_id` ends in the model's length. The hash is unchanged. A point that a directory or a job already has goes on under
its old id and metadata (`continue_known_points`). `analyze` adds users' rows without a length only if they state their rounds.

**Test:** `test_two_users_circuits_of_different_lengths_stay_apart`,
`test_a_noise_id_without_a_length_joins_users_only_by_stated_rounds`; for stored data,
`test_results_of_version_2_get_more_shots_under_their_own_ids` and `test_its_jobs_end_with_their_exact_counts`.

**Cost:** New points of Stim files have new `strong_id`s, so a seed draws other noise for them than it did.
