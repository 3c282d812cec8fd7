# A node that missed a restore brought back the dropped history's clients

**Found by:** the authors, as a limit of [the leap of generations](bug-a_dropped_history_fences_no_live_client.md).

**How it showed:** Most nodes were restored, and clients opened on them. When the other returned, both were told of a newer client. A producer of 0.2.0 from before the restore then added a shot to the other history.

**Cause:** Owners leap only on a replica that loses its vote for being old. One that had rejoined through other voters kept it. So did one that had resumed by `recover`, which became the usual way once copies no longer resumed by themselves.

**Fix:** An owner writes only after a quorum's promise. So if voters that meet every quorum all lack that promise, their disks have gone back, and nothing else can cause it. A returning replica that has no more than they have then forgets that owner.
Until it has rejoined, voters that are ahead of it take none of its promises. And a replica that `recover` resumed without a peer loses its vote if that peer finds it old, as it would have without the order.

**Not chosen:** Letting voters leap. One that had missed an opening would bring back a fenced client.

**Tests:** `tests/bugs/fixed/a_late_return_after_a_restore_fences_no_live_client.py` and `OrderedRestore.*`, both seen failing without the fix.

**Cost:** The late node may need a second `recover`. A producer that opened after the backup, and wrote nothing, is told of a loss.

**Limit:** A disowned producer of 0.2.0 waits, and isn't told why.
