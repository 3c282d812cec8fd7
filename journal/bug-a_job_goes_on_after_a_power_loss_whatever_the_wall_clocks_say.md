# After a power loss, a job depended on most wall clocks

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** No monotonic clock outlasts a power loss, so the generators took the run's age from the median wall clock.
Clocks that were ahead ended the run as `done`, with few shots. Clocks that were behind stalled it for as long.

**Fix:** The lead adds up, by its monotonic clock, the time for which the run has been led, and every node saves that. Work without a
`rate` goes by it alone. It is also the least that the run's age can be, whatever a wall clock says. Streams with a `rate` still catch up
on the outage as the wall clocks tell it, which changes none of their counts.

**Test:** `test_a_job_goes_on_after_a_power_loss_whatever_the_wall_clocks_say`, `RunClock.GoesOnFromItsSavedAgeIfAllWallClocksAreBehind` and
`JobStream.WithoutARateItGetsTheTimeThatItsRunHasMissed`.

**Cost:** Work without a `rate` ends later by the length of an outage. The progress and
its file have a new field, without which all of a run's time is taken for led.

**What lost:** stopping all clocks in an outage. That is simpler, but the lag would no longer show the outage. Nothing can tell clocks
that are all an hour ahead from an outage of an hour.
