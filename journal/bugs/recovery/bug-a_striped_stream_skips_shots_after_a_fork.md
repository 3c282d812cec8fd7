# A striped stream skipped shots after a fork

**Found** by a tester, before any release had striped streams. Two nodes went back to old disks and took new shots, while the third had other shots and a later cursor. `recover` joined the two histories.
The head kept one history's cursor, and the set of that number was the other's. The consumer chose its set by position alone, so it began in the middle of foreign rounds, and skipped 2,500 acknowledged shots without a word.

**Cause.** In an ordinary stream the cursor names the log's mark, which ties it to the rounds that it counted. A head has no rounds, so its cursor was tied to nothing.

**Fix.** Each set has a random id, and names the set that has the round before its start. The cursor names that set too. A consumer goes on only along that chain, and otherwise stops with an error.
The script is `tests/bugs/fixed/a_striped_stream_skips_shots_after_a_fork.py`.
