# One user's oversized shot ended another's small one

**Found by:** two models that wrote none of the code, testing the fixes to admission.

**How it showed:** Ada's unfinished shot filled twice `node_unread_mib`. Bob's blocking device, with one whole shot of 0.6 MB, raised "the shot can't be finished". c689fd7a waits, and finishes it.

**Cause:** [Telling the users whose shots fill a node together](bug-two_users_long_soft_shots_end_or_are_refused.md) ignored whose bytes those were. The first repair spared only streams within their reserve.

**Fix:** Only a user who holds at least an equal share of the node's bound is told. A worker's large call goes by the same rule.

**Tests:** This script and `anothers_long_shots_end_no_producer_of_short_ones`, in `tests/bugs/fixed`. None covers the large call of a second user.

**Cost:** A user within her share waits until the others act on their error.
