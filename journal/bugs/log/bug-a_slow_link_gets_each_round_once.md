# A machine with a slow link made others get rounds twice

**Found by:** a model that wrote none of the code, reading [which tests had been loosened](bug-a_new_writer_repeats_no_tail.md).

**How it showed:** 6 to 7% of all rounds were repeated, where the test allows 1%. After a stall of a second, some seeds relayed 3 to 4%.

**Causes, and fixes:**

| Cause | Fix | Repeated |
|---|---|---|
| The machine's streams queued nearly 2 s of rounds, so they were taken before they could be handed over. | [A smaller least window](../membership/bug-full_links_drain_after_a_power_loss.md) | 2.1 to 2.5%, on four seeds |
| A stream with a backlog went on sending after it had told its successor to bid. That one also sent its tail to replicas whose promises were merely late. | Such a stream tells it only with the baton, when its producer has ended. A replica that hasn't answered is asked what it has. | 0.0%, on eight |

The relays went to a node that had never stalled, but that got its share of the backlog. So the end of any node's silence, or of the client's own pause, now excuses every lag for 3 s.

**Wrong guess:** That streams which still commit must never be taken. Once the queue was shorter, none was.

**Tests:** `LateMachine.*`, as they first were, and the stall's also on seeds 2 and 7.

**Cost:** A late stream is handed over up to 100 ms later. A replica outside the first majority that lacks the tail gets it a round trip later. While a node stalls every few seconds, no slow link gets a relay.
