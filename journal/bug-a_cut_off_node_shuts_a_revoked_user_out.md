# A running node that was cut off from etcd served a revoked user

**Found by:** reading. It was a documented limit.

**How it showed, and why:** A node was paused during `user revoke`, and the others died before it woke. It went on answering the user, since revocations came only through etcd.

**Fix:** Two parts. Neither stops a stream that could have gone on.

- A node without a quorum already asks the other nodes for their etcd's state. Their answers now carry checksums of the revoked and replaced certificates that they know or have heard of.
  Such a certificate never becomes valid again, so the sets are simply joined. Open connections are checked again.
- A node without a quorum, that reaches no majority of its neighbours nor of any of its streams' replicas, serves no user. It could save nothing anyway. Clients wait, as for a node that is down.

A lease on the catalog lost: three dead voters would have stopped every stream to shut out one user.

**Tests:** `tests/test_revocation_without_etcd.py`.

**Cost:** With credentials, such a node no longer delivers the corrections that it holds, and gives `status` only to the administrator. It takes some seconds to notice.
Two fields were added to the end of the report on etcd.

**Left open:** Nodes that are a majority of a stream's replicas, and reach neither etcd nor any node that has heard, still serve her (`a_cut_off_group_shuts_a_revoked_user_out`).
No fix is possible. They see exactly what they would if the others had died with no revocation, and then their streams must go on. That takes `replicas` or over five machines.
`user revoke` names the nodes that haven't heard. A replaced administrator can still use `status` and `recover` on a node that has heard nothing, since those are needed then.
