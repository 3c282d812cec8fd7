# A job's backlog passed all its work

**Found by:** a model that wrote none of the code, testing under stress.

**How it showed:** An overloaded job of 5.6 million rounds showed a backlog of 4.2 billion.

**Cause:** Due rounds were capped at the stream's end, which the stop rules set only when the last shot was claimed.

**Fix:** They are also capped at the shots that the stop rules allow now.

**Test:** `BatchSchedule.CallsNoRoundDueThatItsStopRulesRuleOut`. **Cost:** None.
