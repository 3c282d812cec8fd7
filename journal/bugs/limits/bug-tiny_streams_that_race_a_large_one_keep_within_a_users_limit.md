# Small streams that raced a large one passed their user's limit

**Found by:** a model that wrote none of the code, testing the fixes.

**How it showed:** One stream that takes most of `unread_mib` was opened at once with 60 tiny ones. Up to 37 of those opened beside it, against 6 in turn.

**Cause:** The catalog knew no sizes, so each racing stream counted as one of the opener's own size.

**First attempt:** When 128 or fewer streams like the wanted one fitted, its node first read the models of all newer streams. That left tiny streams out.
Doing so at any distance from the limit would have made each model wait for the one before.

**Fix:** A stream's record has the bytes of its windows and of its model. Plans and nodes count those, and nobody waits for a model. That leaves the transactions
that a plan can't yet see. One that takes over 1/128 of a limit writes a key on which the user's other openings depend, so they plan again. Of the
smaller ones, a plan lets as many go first as there are such shares left.

**Test:** `RacingPlans.*`, of which `OfAnySizesKeepWithinTheLimit` fails without that key. `HeldStreamsTest.ANewStreamTakesRoomWhileItsModelIsStillSought`.
On real nodes, 6 tiny streams opened beside the large one in each of 16 races.
`test_tiny_streams_that_race_a_large_one_get_no_more_than_in_turn` pauses etcd to make the race, and holds in any order.

**Cost:** Two more numbers in each record. Release 0.2.0 drops them, so `check_records_agree` ignores them, and the limit holds once all nodes are upgraded.
The key is one of the 256 tombstones, since that release takes any new kind of key for damage. An opening of a name in its group may so be asked for twice.
On five nodes of a busy machine, 600 openings at once took 0.5 s against 0.3 s, and 300 of different models 1.2 s against 1.5 s, in one run each.
