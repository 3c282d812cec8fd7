# An open client whose certificate had expired waited for ever

**Found by:** a model that wrote none of the code, testing clients.

**How it showed, and why:** Once it had to connect again, `flush` only timed out. The nodes refused it in the handshake, and only a `Rejected` frame
counted as a rejection.

**Fix:** So does a TLS alert about the caller's own certificate. As before, the client gives up only if no node takes it for a second.

**Test:** `Access.EachEndRefusesACertificateOfAnotherCluster`.

**Cost:** None known.
