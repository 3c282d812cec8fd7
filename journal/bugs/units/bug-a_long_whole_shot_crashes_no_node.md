# One long shot aborted every node

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** Its correction passed the 64 MiB of a frame, which was an assertion. The consumer then tried each
replica.

**Fix:** A correction's edges travel in pieces of 4 MiB, as the connection has room, and the consumer joins them.

**Test:** `test_a_correction_longer_than_a_frame_is_delivered`, `CoreTest.ACorrectionIsJoinedFromOneSubscriptionsPieces`.

**Cost:** The consumer copies a correction of over 4 MiB once more. `Subscribe` and `Corrections` have one more field each. An older
consumer gets an error for one over 64 MiB, which says to upgrade.

**What was tried first:** Declining such a correction, and having the producer refuse a shot whose rounds alone pass the limit. A shot
that passed it only through its errors was still acknowledged, and its stream couldn't be read past it.
