# A node that woke undid a later command

**Found by:** a model that wrote none of the code, testing the operator's tools, for `user add`. Another, testing jobs, showed it for
`user limit` and `machine drain`.

**How it showed, and why:** A command that gets no answer asks the next node. The first one later applied it too: a revoked user was back, a limit
of 50 went back to 1, and a machine that had been put back to work was drained again.

**Fix:** Each change to a user or a machine names the revision that its sender has just read. The catalog records when the last such change
was planned, even one that changed nothing. A change from before that is refused, and a sender who still waits reads again and repeats it.

**Tests:** `Plans.UndoNoLaterCommandByOneThatComesLate`, and `test_a_finished_command_does_not_strike_again`, which replays all that two
commands have sent.

**Cost:** One more read of the catalog for each change, and a write even if nothing changes. A drain starts 128 moves with each request, where one
request started all. A field is appended to the catalog's metadata and to each change. It holds once the nodes and the command are upgraded.

**What failed:** At first an addition only named the key that it replaces. That can't work for limits, which return to earlier values. Tombstones would
have needed no new field, but a user who kept deleting streams of the right name could have held off her own revocation.
