# Just after its limit was raised, a worker's call was both taken and refused

**Found by:** a model that wrote none of the code, testing producers at their limits. 0.3.0 passes its script.

**How it showed:** In 13 of 60 tries, the call took its rounds and raised "the shot can't be finished", as the call before had, which took nothing. Repeating it would have doubled them.

**Cause:** The nodes granted room, but the writer still went by what they had said with their last acknowledgement.

**Fix:** A grant makes the writer forget a replica's word that the shot can't fit.

**Test:** the script of this name, in `tests/bugs/fixed`. Without the fix, 26 and 46 of its 60 calls failed.

**Cost:** One message to the client's own thread for each such worker's call.
