# A job's backlog passed all its work

**Found by:** a model that wrote none of the code, testing under stress.

**How it showed:** An overloaded job of 5.6 million rounds showed a backlog of 4.2 billion.

**Cause:** Due rounds were capped at the stream's end, which the stop rules set only when the last shot was claimed.

**Fix:** They are also capped at the shots that the stop rules allow now.

**Test:** `BatchSchedule.CallsNoRoundDueThatItsStopRulesRuleOut`. **Cost:** None.

## A stalled generator's streams count twice

**Open.** The bug's own script failed once on a starved machine, with 2,179,000 rounds of 1,500,000.

**Cause.** The lead adds up the generators' last reports, and keeps one for 3 s. A stalled generator's streams move after 120 ms, so two reports can hold the same stream.
Pausing each generator in turn gave 1.33 and 2.00 times the job's rounds, and 1.67 times under 0.4.0. The figure was right again within about a second. Counts and reports don't use it.

**Not built.** Reports could give each stream's backlog with its owner's epoch. That makes them grow with the streams. The cursors' figure could serve while more streams are reported than exist, but it is seconds old.

**Test.** `tests/bugs/open/a_stalled_generators_backlog_counts_once.py`.
