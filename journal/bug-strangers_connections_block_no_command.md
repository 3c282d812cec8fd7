# Strangers' connections shut the control port

**Found by:** a model that wrote none of the code, testing the guards of a cluster's ports and users.

**How it showed, and why:** Each idle connection held one of 12 threads for seconds, so `status` and `user revoke` timed out.

**Fix:** The kernel hands over no connection that has sent nothing. `ConnectionPool` grows to 128 threads, leaves further
connections with the kernel, and while any waits, drops handshakes that are older than 200 ms.

**Test:** `test_strangers_connections_take_few_descriptors_and_stop_no_command`.

**Cost:** Up to 128 threads in place of 12, made as needed.

**Left open:** Without credentials there is no handshake, so another account on the machine can still hold the threads with
requests that never end.

**What failed:** At first a command still gave up after its one-second probe, while the node was shedding 600 slow callers. The
test showed that on a loaded machine. A probe that times out everywhere is now made again, for ten seconds.
