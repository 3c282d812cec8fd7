# A cut link was bridged through a node that knew only one end

**Found by:** a model that wrote none of the code, testing the core with cells.

**How it showed, and why:** A wiped replica of another cell never rejoined while its link to one peer was cut. The third node was
the first that didn't say that it missed the target, and one that has never met a node doesn't miss it.

**Fix:** A heartbeat names those of the receiver's missing peers that the sender reaches, and such a node is chosen first.

**Test:** `CutLinks.AreBridgedByANodeThatKnowsBothEnds`.

**Cost:** `Hello` has one more field, which is empty while no link is cut.
