# A replaced machine that was restarted acknowledged rounds for its successor

**Found by:** its authors, as what [the first fix](bug-a_woken_machine_acknowledges_nothing_for_its_successor.md) left open.

**How it showed:** A machine's host name went to another, which was then paused. The first one's node was restarted, and a client with the stale name had 20 shots acknowledged by it and one other node.

**Cause:** A replica of a new stream voted on the catalog's word alone, and any machine can read the catalog. Every other vote needs answers from peers, which go to the name's present owner.

**Fix:** A new replica votes at once only if some peer has answered a heartbeat that this run sent in the last 3 s. Otherwise it asks its peers first, as after a restart.
The time counts from the sending, so answers that waited through a pause count for nothing. That also covers a woken machine that has no vote in etcd.

**Wrong guess:** That the catalog must date each machine, since this one looks like an old disk behind a one-way cut. That disk must be able to return, but needn't vote before the cut heals.

**Tests:** The script, and `LostName.*`.

**Cost:** A node that hears no peer helps no new stream to a majority. One whose heartbeats take over 3 s to be answered joins a new stream two round trips later. Nothing on a round's path.

**Limit:** A successor that joins within 3 s, by the old machine's clock, is shown only by the first fix. A virtual machine's clock may stand still while it is suspended.
