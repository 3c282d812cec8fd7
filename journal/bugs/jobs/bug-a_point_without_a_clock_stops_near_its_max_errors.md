# Streams without a clock ran far past `max_errors`

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** A job's point with three such streams made four to seven times its `max_errors`.

**Cause:** While it heard a lead, a generator ignored its share of the missing errors, and the lead's counts are seconds old.

**Fix:** Such a stream always keeps to that share, and sends ahead only the rounds that should make a quarter of it.

**What failed:** At first it stopped only once a tick found the share used up. On a fast machine that gave 4,779 errors for 2,000.

**Test:** `test_streams_without_a_clock_stop_near_their_max_errors`.

**Cost:** Near the limit they wait several times for the lead's counts, about five seconds each.
