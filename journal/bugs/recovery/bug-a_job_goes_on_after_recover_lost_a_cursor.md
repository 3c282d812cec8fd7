# A job failed after `recover` had lost a cursor

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed:** A node returned with a nearly full disk, and freed rounds that were read. The other two disks were lost. `recover` succeeded, and the job failed with 24,500 of its 42,000 shots.

**Cause:** The stream goes on from a cursor without its state, which held the counts. Or its log is skipped to the cursor by a seal, after which its shots aren't the plan's. Generators took both for someone's meddling.

**Fix:** All of a job's rounds can be drawn again. The generator tells the lead, which swaps the stream for an empty one in one write to the catalog.
Of two streams in one place, the higher id counts. A point shows its saved count until the new streams pass that.

**Rejected:** Counting the lost part again within the generator. That needs a second way to check a stream, and can't undo the seal.

**Test:** The script, and `NextGenerator.CallsAStreamLost*`.

**Cost:** The stream does all its work again, and its lag shows that.
