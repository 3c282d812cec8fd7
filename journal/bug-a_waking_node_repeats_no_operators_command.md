# A node that woke undid a revocation

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A command that gets no answer asks the next node. The first one later applied its `user add` too,
which clears `revoked`.

**Fix:** An addition names the key that it replaces. It does nothing if its own key is in place, and is refused if another is.

**Test:** `Plans.UndoNothingByAnAdditionThatComesAgain`.

**Cost:** `user add` reads the catalog first.

**Left open:** By reading, a late `user limit`, `user revoke`, `machine add` or `machine drain` can still strike again.
