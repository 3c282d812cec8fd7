# A copy of the journal stayed if its node restarted before the absent nodes returned

**Found by:** its authors, by reading. It cost only room, until the operator deleted `journal/aside-*`.

**Cause:** Whom the copy awaited, and that it was only provisional, were kept in memory.

**Fix:** The journal's node record has both, with the copy's name. It also has the peers' stamps, so a peer can't be remembered as heard while the finding that its disk was old is forgotten.
A provisional copy has a folder of its own, so deleting it can't take what was kept for another reason, such as a bad block. A journal that is a copy, has lost frames or went back deletes none.

**Not chosen:** One folder for both, as before. A record that went back could then have deleted the only copy of some rounds.

**Tests:** `LateWitnesses.FreeWhatAnEarlierRunSetAside`, which was the expected failure, the two after it that restart, and `FileDiskTest.ALaterRunDropsOnlyTheCopyThatItNames`. It wasn't shown on real nodes.

**Cost:** Two more fields at the end of the node record, which earlier releases skip.
