# A new writer sent replicas the tail that they had just shown it

**Found by:** a model that wrote none of the code, reading which tests had been loosened. Three of `LateMachine.*` had been deleted, and the others allowed 2% of waste, from 1%.

**How it showed:** Put back, two failed. Overloaded survivors got 1.1% of their rounds twice, and a machine with a slow link made that 5.4%.

**Cause:** All of the first, and a quarter of the second, was a successor sending its recovered tail to every replica. The rest was rounds that
both the slow machine and its successor sent, mostly from a queue that drained after the takeover.

**Fix:** A replica whose promise ends on the recovered log is sent only what follows.

Two of the tests then still depended on chance: with other timing, 1.7% and 4.6% of the rounds were relayed. A ping waits behind the backlog that a stall leaves, so a relay
wins the race. A client now relays to no node that has lagged ever since a stall, for up to 3 s.

**Tests:** `LateMachine.*`, as they first were. Their tap now passes over the frames of borrowed units, which it took for malformed messages.

**Cost:** A link that is silent and then stays slow gets its relay 3 s later.

[A slow link, and some seeds of the stall,](bug-a_slow_link_gets_each_round_once.md) took more.
