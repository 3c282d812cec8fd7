# A move that lost its new majority stopped a stream for good

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** In a drain, the newcomer and one replica died. Two replicas of three were alive, but a move needs a majority of both lists, and nothing ever took a move back.

**Fix:** A replica that has missed most of the new list for 3 to 6 s, and not most of the old, empties `moving_to`, if the placement is still the one that it saw. Each quorum of a move includes a majority of the old list, and only a write
for that same placement ends the move, so nothing acknowledged is lost. A command starts no move that it knows would stop its stream. It waits until the streams have arrived, and not just until none moves.

**Not chosen:** An operator's command, since no failure of a minority may need one.

**Test:** `Members.AMoveThatLosesItsNewMajorityIsUndone` strikes at any moment of a move under checked load. In half of its seeds the machines return about when it is undone.

**Cost:** The stream stands still for those seconds.
