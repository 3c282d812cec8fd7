# A job that ran through the upgrade ended `done` with too few shots

**Found by:** a model that wrote none of the code, reading [the fix for overlapping entries](../decoding/bug-streams_meet_the_stop_rules_of_overlapping_entries.md).

**How it showed:** One entry had `max_errors = 1`, and another of the same point `max_shots = 6000`. 0.2.0 alone counted 6,490 shots, and the new
program 6,000. Upgraded in mid-run, the job ended with 3,515.

**Cause:** Each generator works out the streams' shares for itself. 0.2.0 gave all 6,000 to the second stream, and ended the first. The new program gave
each half. By reading, a stream that went the other way could be past its share already, which 0.2.0 takes for no limit.

**Fix:** The plan says how its shots are divided. `submit` marks the `program` of a plan whose rules differ within a logged point. A generator of 0.2.0
takes no stream of it, and the job fails if most nodes are that old. A plan without the mark is divided as 0.2.0 does it, which is the same where the rules agree.

**Test:** `JobPlan.GeneratorsOfBothReleasesDivideAPointsShotsAlike`.

**Cost:** Such a run that 0.2.0 submitted keeps that release's mistake to its end, even on upgraded nodes. Extending it meets the rules.
