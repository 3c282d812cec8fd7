# `status` called distant nodes unreachable

**Found by:** a model that wrote none of the code, testing the clients, behind a link with a round trip of 700 ms.

**How it showed, and why:** Connecting had 1 s. The first connection also waited a round trip for ARP, so it took 1.4 s; later ones worked. By reading, a single lost
SYN did the same on any link, since TCP sends it again after 1 s.

**Fix:** `--timeout_s` is 3 by default. On the same link all three nodes then answer, the first time too, and also at a round trip of 1.2 s.

**Test:** `test_status_waits_for_a_distant_node` checks how long a silent node is given. The delayed link needs root, and isn't in the tests.

**Cost:** With a silent node, `status` takes 3 s where it took 1. A node that refuses the connection costs nothing.
