# One user's gaps held up everyone's streams

**Found by:** a model that wrote none of the code, testing under stress.

**How it showed:** Beside a clocked job with gaps at low noise, another user's small job fell 20 s behind.

**Cause:** Gaps were found on the threads that make and check all rounds, under locks that the shared ticks wait for.

**Fix:** They are found outside the locks, on threads of the user's own, at a low priority. A stream whose gaps fall behind confirms nothing, and so is refused in time.

**What failed:** A model that wrote none of the code found two faults in the first fix. Corrections queued without bound for their gaps, and showed no lag, so reading now waits (`test_gaps_that_fall_behind_show_as_lag`).
And a thread for every core left unlogged points almost nothing, so a user has one, and one more for every four cores.

**What is left:** That work isn't charged to the user's `--cores`, and it comes before unlogged points.

**Test:** `test_gaps_hold_up_no_other_users_streams`. **Cost:** A batch with gaps passes to one more thread, and one user's gaps have fewer threads than before.
