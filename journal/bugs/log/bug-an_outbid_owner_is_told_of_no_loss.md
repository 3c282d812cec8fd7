# A replaced producer is told that rounds are lost: fixed

**Found by:** `StripedClientStories`, in 3 of about 9,500 stories, where several producers close one substream at once. The seeds have since moved, so the cause was found by reading and shown by a test of its own.

**How it shows:** A producer or consumer that a newer one has replaced fails with "the cluster has lost rounds". Nothing is lost.

**Cause:** An owner of generation *g* hears that a failed opener has a greater promise in *g*, and outbids it in *g* + 1. A successor may have opened in *g* + 1 meanwhile, with a lesser identity.
The bid is then the greatest epoch, so no replica answers `Fenced`. But none knows the bidder any more, so all disown it. A quorum of those meant that disks had gone back.

**Fix:** A replica that disowns a bidder names the epoch that it has accepted, as it does in `Fenced`. One that is later than the bidder's own is a successor's.
That can't hide a restore, which this path told apart no better: the same successor with a greater identity was always reported as a newer producer.

**Tests:** `OutbidTooLate.*`, for a producer and a consumer.

**Left:** Nodes of 0.4.0 name no epoch, so they can still give the wrong message.
