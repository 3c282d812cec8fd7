# After a brief rollback, a stream took rounds that could never be read

**Found by:** the log's simulator, in 2 of 4,000 seeds. A model that wrote none of the code then showed it on real nodes.

**How it showed:** Two disks went back by under a second and were written to. When the third returned, the consumer waited for
ever, all nodes served, and `recover` had nothing to say.

**Cause:** The third log was trimmed past the others' end, so no mark could show the fork. Replicas took the cursor with the
greater version from one history, and the greater release and the longer log from the other.

**Fix:** A release is on a quorum before anyone hears of it. So answers from a quorum that were asked for later can't all be
behind it in one history. A rejoining replica that finds that waits for `recover`, and so do voters that agree on such a cursor.
`recover` takes the furthest cursor, or else the release's position with an empty state. Voters copy no log that starts past their
end until its replica votes. If a later writer has opened theirs, they go on, and the other is set aside.

**Test:** `BriefRollback.*`, `Restore.AReleaseWhoseCursorIsLostEverywhereIsReportedAndBecomesTheCursor`. The rollback simulator
passed seeds 0 to 3,999.

**Cost:** No message changes. A replica that lags past a restarted one's release waits for that one's vote before it copies from
it.

**What was tried first:** Checking only the cursor. The story's test then showed the voters dropping rounds that they had
acknowledged since, before any operator had been asked.
