# Transfers that made progress were timed out

**Found by:** a model that wrote none of the code, testing slow links.

**How it showed, and why:** A model's transfer had 15 s in all, and a wiped node started all of its transfers at once, so none
ended. Both ends of a connection counted only whole frames as life, so a batch or a correction that took over 3 s was cut off and
sent again, for ever.

**Fix:** A connection counts the bytes that arrive. A node pings while a frame is arriving, and a caller doesn't hang up while
bytes come. A transfer has 15 s for each step of progress, and one that succeeds doesn't count against the opening's minute. A
node fetches four models at a time.

**Test:** `tests/client/test_slow_links.py`.

**Cost:** An opening that has found its stream waits up to a fresh minute for the replicas.

**Later:** Small batches could still [stall on such a link](../log/bug-small_batches_cross_a_slow_link.md). And a consumer that looked for its model
kept to the replicas that the stream had when it began, so after a move to a third cell it timed out. A node that lacks the model now gives the stream's
record with its answer (`Download.FollowsItsStreamToAnotherCell`).
