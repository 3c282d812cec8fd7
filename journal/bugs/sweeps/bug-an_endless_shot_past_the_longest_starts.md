# An endless shot whose clock called for over 2^40 rounds hung its sweep

**Found by:** `job_plan.fuzz.cc`. A plain workload shows it too: `rounds_per_shot = 0`, with `rate` times `seconds` above 1.1e12.

**How it showed, and why:** The sweep printed its first line, and then ignored Ctrl-C. The schedule counts up from the last round that is due to the next length
that the model allows, and no model allows one that long.

**Fix:** The count starts no later than one period short of the longest shot, where such a stream now ends.

**Test:** `BatchSchedule.AnEndlessShotStartsThoughItsClockCallsForMoreThanTheLongestShot`.

**Cost:** None.
