# After a restore that undid a move, open clients waited for ever

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** The clients had a newer placement than any that the restored cluster knew. Replicas ignore such requests, and the clients ignored the catalog's older record, so they never learned of their loss.

**Fix:** A proposer that no replica has answered for a second takes whatever placement the catalog gives. Its next bid shows the loss, if there is one.
A merely stale record does no harm: a majority of its replicas have the later placement, and say so.

**Test:** `UndoneMove.ItsProducerIsToldOfItsLoss`.

**Cost:** A client without a majority may bid once more each second, if it asks a node whose catalog is behind. Clients of earlier releases still wait.
