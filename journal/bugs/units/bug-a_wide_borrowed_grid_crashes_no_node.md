# One wide borrowed grid aborted a majority

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** `predict --grid 14x10x1` killed two nodes of three. A borrower packed all orders of a turn into one
frame, each box with its own copy of the window, and a frame over 64 MiB met an assertion.

**Fix:** A turn's messages that don't fit one frame go in one each. A lender gets no more boxes of a window than fit a frame, and
declines an order whose answer doesn't fit. Any other oversized frame is logged and ends only its connection: just its length is
sent, which the peer refuses.

**Test:** `Borrower.SendsMoreOrdersAtOnceThanAFrameHolds` and `Echo.AnOversizedFrameEndsOnlyItsConnection`. The bound on boxes and
the declined answer have no test of their own.

**Cost:** A grid of large windows takes at most about 95 units from one machine. No change of protocol.
