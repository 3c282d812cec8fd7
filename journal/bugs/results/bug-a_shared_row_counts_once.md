# `analyze` counted a row twice

**Found by:** a model that wrote none of the code, checking reports against the program.

**How it showed:** In three ways: sinter's resume file beside an earlier copy, a row appended to a colleague's results, and a row
that `sinter combine` had rounded.

**Cause:** A file's rows were summed before they were compared, equality included the exact seconds, and two directories were
always trusted.

**Fix:** `_sources.py` compares rows before any sum, with seconds to sinter's digits. `tallies.json` tells a directory's own shots
from rows that were brought into it, and only the latter can be copies.

**Test:** `test_rows_that_two_files_share_are_refused`, `test_a_row_that_was_added_to_a_colleagues_results_is_refused`.

**Cost:** Rows that were summed with others and no longer equal any sum of the original can't be recognised. Nor can a shared
start of under 1,000 shots in files that both went on.

**What was weighed:** Leaving the seconds out would refuse independent runs that both have no error in `max_shots`. Refusing any
equal row would refuse independent runs of sinter, whose first rows have one shot.

**Since then:** A row of 1,000 shots beside a file that had it summed with 2,000 more counted 4,000. Any two rows without labels may share
shots, so the comparison is gone, and such rows of one `strong_id` in two inputs are refused. Independent files cost their owner one
`sinter combine`. The test is `test_a_row_that_another_file_has_in_a_sum_is_refused`.
