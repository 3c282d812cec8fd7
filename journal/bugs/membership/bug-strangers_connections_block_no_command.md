# Strangers' connections shut the control port

**Found by:** a model that wrote none of the code, testing the guards of a cluster's ports and users. Another showed that the first
fix had left out callers who send a byte a second.

**How it showed, and why:** Each idle or slow connection held one of the port's threads, so `status` and `user revoke` timed out.

**Fix:** The kernel hands over no connection that has sent nothing. A request takes a thread only once it is whole. The port keeps 128
connections, and leaves further ones with the kernel. While any waits, a stranger who has taken 200 ms to ask gives way.

**Tests:** `test_strangers_connections_take_few_descriptors_and_stop_no_command` and
`test_another_users_endless_requests_stop_no_command`.

**Cost:** Up to 128 threads in place of 12, made as needed.

**What failed:** A larger pool of threads for httplib, which dropped slow handshakes. Without credentials there is no handshake, and a
revoked user can finish one. A command also gave up after its one-second probe, while the node was shedding 600 slow callers. A probe that
times out everywhere is now made again, for ten seconds.
