# A forked worker hung for good

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** The parent's client thread held one of OpenSSL's locks, or the resolver's, at the fork. Nobody could
release it in the child.

**Fix:** Calls into OpenSSL and lookups of names run under a `ForkGuard`, and `fork` waits until none is under way. For a lookup
it waits at most a second, since one that takes longer is waiting for the network and holds no lock.

**Test:** `ForkGuard.*` and `test_forked_workers_connect_with_credentials`.

**Cost:** Two atomic operations for each read or write over TLS; not measured. A fork beside a lookup that hangs takes a second.

## A lookup that outlasts that second

It can still leave a lock held. With glibc 2.36 each lookup is exposed for about 3 ns: a bare C program forked while a thread looked up `localhost` without pause, at 7 µs each, and 8 of 20,000 children hung.
A name service that keeps a lock while it waits would do it every time.

**Fix:** A child of such a fork has `getent` look its names up. Waiting for every lookup would make each fork hang, deaf to Ctrl-C, for as long as a name server is silent.

**Test:** `Lookup.AChildNeedsNoLockOfItsParentsSlowLookup`.

**Cost:** Such a child starts a process for each lookup.
