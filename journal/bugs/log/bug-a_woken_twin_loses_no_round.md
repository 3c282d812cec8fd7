# A machine that woke after its stand-in had died voted without the stand-in's rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A replica hung, and an empty machine took its name and acknowledged rounds with one peer. The stand-in
died, that peer was away, and the first machine woke. The third replica told it that its journal was old, but that voided only the
votes that it had won on its disk's word after a start. A new producer found 10 of 100 shots.

**Fix:** A peer that remembers a stamp past the running node's own shows that another run may have existed beside it. The node
then gives up every vote, however often that happens, and rejoins as one that has lost data.

**Test:** `RejoinTest.AMachineThatWakesAfterItsStandInHasNoVote`, seen failing without the fix.

**Cost:** A node whose disk and clock have both gone back also rejoins the streams that it had won since its start. Nothing on a
round's path.
