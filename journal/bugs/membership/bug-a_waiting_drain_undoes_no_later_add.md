# A drain that waited undid a later `machine add`

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** `add` said that the node serves, and it ended up drained. Or both commands moved the streams to and fro until their timeouts.

**Cause:** Each command repeats its change until no stream moves, and every repeat set the member's `draining` again.

**Fix:** A repeat is refused if a later command has changed that flag, so the earlier command stops with an error. The drain at the end of
`machine replace` counts as a repeat. A command whose first change isn't confirmed yet may still come after one that was started later.

**Test:** `Plans.UndoNoLaterCommandByOneThatCarriesOn`.

**Cost:** None.
