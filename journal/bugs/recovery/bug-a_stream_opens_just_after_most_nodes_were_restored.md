# A stream that was opened while two copies started waited for the third node

**Found by:** a model that wrote none of this code, testing restores.

**How it showed, and why:** One node had read the catalog before the stream existed, and voted at once. The other hadn't, so its replica [was a copy's](bug-an_old_copy_and_an_absent_peer_lose_no_round.md), and seemed the only one.

**Fix:** A node that began from a copy counts as one for new streams too, until one of those has a quorum of voters.

**Test:** `Misgivings.SoDoesAStreamThatIsOpenedWhileTheyStart`.

**Cost:** At first it [excused later copies too](bug-an_earlier_restore_excuses_no_copy_of_a_new_stream.md).

**Later:** That fix [went with the rule that it served](bug-a_move_to_a_new_disk_excuses_no_other_nodes_old_copy.md). Any number of copies now wait for the rest, or for `recover`.
