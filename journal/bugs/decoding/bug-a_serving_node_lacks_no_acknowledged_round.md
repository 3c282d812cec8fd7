# A node was `serving` with a third of its rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** On six nodes with `replicas = 3`, one replica was paused while 200 shots were acknowledged. The other two died. It stayed `serving`.

**Cause:** A node asked whether it heard a stream's majority only if it also missed most of its neighbours, of which it has more.

**Fix:** A stream counts as catching up whenever the node hears no majority of its replicas. The report says how many wait only for that, and
`recover` doesn't wait for those.

**Test:** `SixNodes.OneThatHearsNoQuorumOfAStreamIsCatchingUp`.

**Cost:** The last replica of a stopped stream is `catching_up` even if it has every round.
