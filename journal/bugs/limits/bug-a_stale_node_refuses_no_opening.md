# A node that was cut off refused openings

**Found by:** a model that wrote none of the code, testing the log.

**How it showed, and why:** It judged the user's room by streams that had since been deleted, and a refusal is final.

**Fix:** A node reads the catalog afresh before it refuses. If it can't, the client tries another.

**Test:** `StaleOpening.ANodeThatMissedADeletionRefusesNothingForGood` asks the node itself. It replaces one that passed without the fix, since it
went through a client, which looks a refused stream up, and that needs a quorum.
The new one fails with the fix undone.

**Cost:** A refusal takes one read of etcd.
