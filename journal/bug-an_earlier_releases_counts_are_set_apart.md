# Counts from before and after a change of windows were added up

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The few circuits whose default windows were corrected keep their decoder's name and their noise's
hash. `analyze` added two users' rows of them, and an old row that states no rounds isn't superseded.

**Fix:** `analyze` never takes a `noise_id` without a length for one that has it.

**Test:** `test_users_rows_from_before_and_after_the_windows_changed_stay_apart`. The script is still expected to fail, for the
second part.

**Cost:** Old and new rows of unaffected circuits aren't added either.

**Left open:** An old row without stated rounds stands beside the new one, told apart only by its `noise_id`. To supersede it, the
cached device would have to say that its model has changed.
