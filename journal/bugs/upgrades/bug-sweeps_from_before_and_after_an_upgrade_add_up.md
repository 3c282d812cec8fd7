# One file's sweeps from before and after the upgrade weren't added

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The old row's `noise_id` has no length, so nothing showed that it is the
same circuit. `analyze` kept them apart, and refused the fit.

**Fix:** `tallies.json` keeps, for each point of a file, all that its `strong_id` covers but the metadata. `analyze` hashes that with an old
row's metadata. If it gets the row's id, the noise, length, windows and rule are the same, and the row is read as a new one. That holds
for another user's row too.

The same function mends a lead from the code: a point that only one directory had superseded had two decoders under one id, and
`analyze` failed. Its rows now take the longer name.

**Test:** `test_old_rows_add_to_a_new_directorys_unless_their_windows_differ`, and
`test_a_point_that_one_directory_has_superseded_is_still_added_up`.

**Cost:** About 250 bytes for each such point. A bare CSV file has no `tallies.json`, so one new directory must be among the inputs.
