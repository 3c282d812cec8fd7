# A newcomer from another cell lost its first word to the replicas

**Found by:** the cluster's simulator, when another change drew other runs for the test of a cell whose machines die in turn.

**How it showed:** A move held its stream up for over 150 ms, on four seeds of ten.

**Cause:** A newcomer tells the replicas at once that the move has begun. It had never heard from them, so it took the links for cut, and sent the word through a neighbour, which didn't know them and
dropped it. One replica turned the client away, and the others ignored the new placement until they had read the catalog.

**Wrong guess:** That it was the move's end, which only one node hears at once. Announcing that changed nothing.

**Fix:** A peer that has never been heard directly is sent each message both ways. On forty seeds the worst lag was then 109 ms.

**Test:** `Cells.AMoveToAnotherCellHoldsNoStreamUp`.

**Cost:** A few messages come twice.
