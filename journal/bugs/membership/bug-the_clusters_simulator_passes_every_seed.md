# A voter without its cell kept the other cells from resuming

**Found by:** seed 8117 of `Operations.KeepEveryPromise`.

**How it showed:** After a power loss, seven of twelve nodes were back, with four of five voters. Three of those had half of their cell, which is all that the manual asks for. They waited for ever "to compare disks with a majority".

**Cause:** A node counted a peer only if each had compared with the other. Nodes of different cells exchange no stamps, so each takes its own cell's word for the rest. The fourth voter had too little of its cell to do that, so the others counted six, and not seven. Had it been a spare, it would have counted.

**Wrong guess:** That it had to do with the spare that had just taken a voter's place.

**Fix:** Such a voter counts for other cells as a spare does, as long as its etcd is stopped. It still doesn't start until its own cell has vouched for it, and neighbours must still compare both ways.

**Tests:** `MembershipRules.AVoterThatLacksItsCellKeepsNoOtherCellFromResuming`, and the script of this name.

**Cost:** If that voter is among the freshest, the others resume after 10 s, and not 2.
