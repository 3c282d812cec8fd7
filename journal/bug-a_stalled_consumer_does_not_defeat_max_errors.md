# A job's stream passes `max_errors` while its consumer stalls

**Found by:** a model that compared the manual with that of 0.2.0. The manual had come to allow it, and now has its promise again.

**How it showed:** With a stall of 20 s, a stream made 1,056 errors for a limit of 100, and 0.2.0 made 1,096. The counts are true, but too many.
A sweep does the same: it made 456 with a stall of 8 s, and 100 without, in one run each.

**Cause:** Errors are known only from corrections, and `consumer_stall` says that nobody reads those while the producer goes on.

**Not fixed.** Holding the producer breaks the promise of `consumer_stall`. Holding it by an estimate needs errors from before the stall, which may start at 0. Leaving the later
shots out of the count would lose rounds that fell due. None of these was built. [An earlier fix](bug-a_stall_long_past_lets_no_backlog_defeat_max_errors.md) confined it to the stall itself.

**Script:** `tests/bugs/open/a_stalled_consumer_does_not_defeat_max_errors.py`.
