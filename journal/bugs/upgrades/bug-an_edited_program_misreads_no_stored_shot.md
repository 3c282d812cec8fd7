# An edited program misread stored shots

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** A program's model has no observables, and its fingerprint was compared only in mid-shot. So one that reads the logical bit from another qubit opened a stream with unread shots. The old parities met the new effects, and 131 of 500 final observables were wrong.

**Fix:** Each note and cursor has a fingerprint of the blocks' rounds, observables, frames and effects. Unread rounds with another are refused. Once all is read, an edited program may go on, without the old one's outcomes.

**Test:** `test_an_edited_program_reads_nothing_that_the_last_one_left`, seen failing without the fix.

**Cost:** Nine bytes in each of a program's batches, and one in a device's.

What c689fd7a stored [has no such fingerprint](bug-an_edited_program_misreads_no_shot_of_the_fourth_release.md).
