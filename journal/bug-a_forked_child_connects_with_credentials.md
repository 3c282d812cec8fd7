# A forked worker hung for good

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** The parent's client thread held one of OpenSSL's locks, or the resolver's, at the fork. Nobody could
release it in the child.

**Fix:** Calls into OpenSSL and lookups of names run under a `ForkGuard`, and `fork` waits until none is under way. For a lookup
it waits at most a second, since one that takes longer is waiting for the network and holds no lock.

**Test:** `ForkGuard.*` and `test_forked_workers_connect_with_credentials`.

**Cost:** Two atomic operations for each read or write over TLS; not measured. A fork beside a lookup that hangs takes a second.

**Left open:** A lookup that ends in the instant of such a fork can still leave its lock held. That was not reproduced with the client.
A bare C program on glibc 2.36, with no guard, forked while a thread looked up `localhost` without pause, at 7 µs each. 8 of 20,000 children hung, so each lookup is exposed for about 3 ns.
Under the guard a lookup must also last over a second. Waiting for every lookup would close that gap, but then each fork would hang, deaf to Ctrl-C, for as long as a name server is silent.
