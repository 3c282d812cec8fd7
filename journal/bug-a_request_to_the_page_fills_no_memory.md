# One request to the page filled a node's memory

**Found by:** a model that wrote none of the code, testing the guards of a cluster's ports and users.

**How it showed, and why:** A gzip or chunked body, or endless headers, took any amount: httplib bounds only a body's stated
length.

**Fix:** The page has a listener of its own (`page_port.cc`), which reads at most 64 KiB and never a body. The control port
refuses encoded and chunked bodies.

**Test:** `test_no_request_fills_the_memory`.

**Cost:** The page answers one GET or HEAD on each connection, as before, and now has two threads.

**Left open:** On the control port, httplib still reads headers without a bound. That takes a certificate of the cluster, or an
account on the machine of a cluster without credentials.
