# A removed machine could still rewrite the catalog

**Found by:** reading. It was a documented limit.

**How it showed, and why:** etcd accepts whatever the nodes' authority has signed. The nodes went by a certificate's name, so they admitted it
again once its id was used again.

**Fix:** `machine remove` and `machine replace` add the certificate's serial number to the catalog, once the machine has left etcd. Each node refuses
those numbers in its handshakes, and gives its etcd a list of them, which etcd reads at each new connection. etcd checks no signature on
that list, so the node signs it itself, and the authority needs no new key usage. The list is a file in memory, so a full disk doesn't matter.
`machine add` replaces a revoked certificate.

**Test:** `test_a_removed_machines_certificate_opens_nothing`, on etcd 3.4.16 and 3.4.23. Later ones weren't run. Their source wants the list in DER, as it is.

**Cost:** A field is appended to the catalog's metadata, which a node of 0.2.0 may drop during an upgrade. A machine that comes back after `remove`
needs its new certificate.

**Limits:** Connections that are open stay so. Whoever held the certificate while it was valid could rewrite the catalog anyway, so a leak still calls for
new credentials. Only the certificate in the operator's `credentials/` is revoked.

**Rejected:** Admitting only members to etcd. A node with an old catalog would then turn away the newer members that it needs for a quorum.
