# A forked worker hung for good

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** The parent's client thread held one of OpenSSL's locks, or the resolver's, at the fork. Nobody could
release it in the child.

**Fix:** Calls into OpenSSL and lookups of names run under a `ForkGuard`, and `fork` waits until none is under way. For a lookup
it waits at most a second, since one that takes longer is waiting for the network and holds no lock.

**Test:** `ForkGuard.*` and `test_forked_workers_connect_with_credentials`.

**Cost:** Two atomic operations for each read or write over TLS; not measured. A fork beside a lookup that hangs takes a second.

**Left open:** A lookup that ends in the instant of such a fork can still leave its lock held.
