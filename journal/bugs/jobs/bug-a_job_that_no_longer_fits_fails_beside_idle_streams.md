# A job that no longer fitted hung beside an idle stream

**Found by:** CI, where [an earlier bug's script](bug-a_job_that_fits_outlasts_one_that_does_not.md) failed once.

**How it showed:** A limit was lowered to 1 MiB under two jobs, and neither ended. Of twelve copies that lowered it at different moments, one hung. Its shots held 2,096,598 bytes, which is 554 short of twice the bound.

**Cause:** A node refused rounds once all that the user held reached twice the bound, reserves included. It called the refusal hopeless only once unfinished shots alone did.
The last batch usually passed both marks. If it fell between them, nobody was told, and nothing could free any room. An idle stream's reserve, or an unread stream, made the gap as wide as itself. A plain producer could hang likewise.

**Fix:** A refusal is hopeless if it would stand after all reading. For a job's stream, reading outside jobs doesn't count, since the lead judges whether to wait for that.
That alone would fail a small job beside a large one that goes on within its reserves. So a run that fits alone waits while another run of its user goes on.

**Tests:** `AdmissionTest.AWindowIsHopelessUnlessReadingWouldGiveItRoom`, `test_a_job_that_no_longer_fits_fails_beside_idle_and_unread_streams`, which hung without the fix, and `test_a_job_that_fits_waits_for_the_room_of_one_that_goes_on`.

**Cost:** A producer in that gap now gets an error, where it could have waited for another stream to be deleted.
