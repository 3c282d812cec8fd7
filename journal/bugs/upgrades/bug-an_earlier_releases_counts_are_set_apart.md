# Counts from before and after a change of windows were added up

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The few circuits whose default windows were corrected keep their decoder's name. `analyze` added two
users' rows of them. In an extended directory, an old row that states no rounds stood beside the new one as a current result, with
twice the errors. Its labels can't tell it from a row of another shot length, which must stay current.

**Fix:** The device keeps the model that 0.2.0 compiled, and the hash of the noise as that folded it, in the cache too. So a new point
knows the very `strong_id` that it had in 0.2.0, and supersedes that point alone. A job's plan carries the id. `analyze` joins an old row
to new ones only by [its id](bug-sweeps_from_before_and_after_an_upgrade_add_up.md).

**Test:** `test_points_whose_windows_have_changed_supersede_the_old` and `test_another_length_of_a_circuit_supersedes_no_old_point`, on
results that 0.2.0 wrote for each kind of change: `tests/stored/sweep-v2-files`.

**Cost:** Cached models are built once more, and those of such circuits are stored twice.

**A wrong guess:** that the old model would be enough. Where the loops are now folded otherwise, the noise's hash differs too.
