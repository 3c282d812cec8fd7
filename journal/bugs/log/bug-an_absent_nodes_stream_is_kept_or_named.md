# Two histories gave out one id, and nothing named the stream that lost it

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** Old copies resumed, and opened a stream under the id that an absent node's stream had. On its return
that node set its rounds aside and logged a warning. Its report then lacked the stream, so no `recover` named it.

**Fix:** The journal keeps the record of each stream that it sets aside for another history. `status` shows it as the node's problem, and
`recover` names it with the node. The node forgets it only once `recover --yes` has named it.

Ids can't be made unique across histories that nobody has noticed. An id is etcd's revision, by which nodes of every release also tell a deleted stream from one that is yet to come.
So the stream is named and its rounds are kept, but it isn't served.

**Test:** `Placed/SameId.TheDisplacedStreamIsReportedUntilAnOperatorIsTold`, `test_a_stream_whose_id_another_history_gave_out_is_kept_or_named`.

**Cost:** Fields are appended to the journal's node record, a node's report and the order to accept losses. The records are saved with each
stamp, so a node lists 256 and counts the rest, whose ids are in its log. A node that goes back to 0.2.0 forgets them.
