# Failed shots that didn't fit cost the counts

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** On a 2 MB disk, a torn file of failed shots kept 300,000 counted shots from being saved.

**Cause:** An append that failed left its bytes.

**Fix:** An append is undone if it fails. If the tallies then don't fit, that save's appends are undone too, and the tallies are
tried again.

**Test:** `test_failed_shots_that_do_not_fit_leave_no_torn_file`.

**Cost:** None known. No round's path is touched.
