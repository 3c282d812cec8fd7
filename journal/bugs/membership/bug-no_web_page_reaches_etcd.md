# A web page could write to etcd

**Found by:** a model that wrote none of the code, reading the guards of a cluster's ports.

**How it showed, and why:** Without credentials, etcd's ports admit the cluster's Unix user, and so that user's browser. etcd's gateway
obeys a POST of any content type, which any page may send to any address. With `--shared` the ports had no guard at all.

**Fix:** The guard, now on shared clusters too, reads a connection's first request before it passes anything on. It closes one that has
an `Origin`, a browser's `User-Agent`, or a `Host` that isn't loopback.

**Test:** `test_no_web_page_reaches_etcd`. It sends the headers that a browser would. No browser was tried.

**Cost:** A shared cluster's etcd traffic passes through the guard's thread, as a private one's did.

**Rejected:** Looking only for `Origin`: a page's first request can be a plain GET, after which its POST would use the same connection.
A header that only nodes send: those of 0.2.0 wouldn't, during an upgrade.
