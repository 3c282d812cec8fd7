# Opening a stream started a move before the newcomer had the model

**Found by:** the authors of the wait for models, who left it open in [the log's journal](../../decisions/log.md#a-move-that-outran-its-models).

**How it showed, and why:** An opening gave the client the catalog's placement, with the move. The replicas must start a move to answer a request under it. If one
more replica then failed, the stream stood still until the newcomer had the model.

**Fix:** For a stream that is moving, an opening gives the old replicas and version 0. Each answers with the placement that it goes by, as it does to any client that is behind.
The version before the move would save that turn, but the catalog doesn't keep it.

**Test:** `Placement.AnOpeningStartsNoMoveThatWaitsForItsModel`.

**Cost:** One more round trip for such an opening. No format changes, and earlier clients gain too.
