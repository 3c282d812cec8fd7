# One request to the page or the control port filled a node's memory

**Found by:** a model that wrote none of the code, testing the guards of a cluster's ports and users. Another showed that the first
fix had left the control port's headers unbounded.

**How it showed, and why:** A gzip or chunked body, or endless headers, took any amount: httplib bounds only a body's stated
length, and has no hook that sees a request before its headers have ended.

**Fix:** Both ports have a listener of the project's own (`http_server.cc`). It reads at most 64 KiB of headers, and refuses encoded
and chunked bodies. It knows the caller before it reads anything, and only one who is admitted may send a body of over 64 KiB.

**Test:** `test_no_request_fills_the_memory`.

**Cost:** One thread does all of a port's TLS, where each connection had its own.

**What failed:** At first only the page got its own listener, since the control port needs TLS and long bodies.
