# A running node that was cut off from etcd served a revoked user

**Found by:** reading. It was a documented limit.

**How it showed, and why:** A node was paused during `user revoke`, and the others died before it woke. It went on answering the
user, since revocations came only through etcd.

**Fix:** A node without a quorum already asks the other nodes for their etcd's state. Their answers now carry checksums of the
revoked and replaced certificates that they know or have heard of. Such a certificate never becomes valid again, so the sets are
simply joined. Open connections are checked again.

**Test:** `tests/cluster/test_revocation_without_etcd.py`.

**Cost:** The report on etcd has one more field.

**What no node can do:** A node that reaches no node that has heard still serves her, and no fix keeps the other promises. It sees exactly
what it would if the links between nodes were cut with no revocation. A client writes to each replica itself, so its stream must
then go on. A second fix had such a node serve no user. A model that wrote none of the code, testing cut links, showed that this
stopped streams whose clients reached a majority (`a_stream_goes_on_while_its_client_reaches_a_majority`), and sealed a live
producer's shot (`a_cut_link_seals_no_live_producers_shot`). It was taken out, and
`test_a_node_that_reaches_nobody_still_serves_its_users` has the place of the test that expected it. A lease on the catalog has
the same fault.

## The command fails until all have heard

`user revoke` named such nodes, but exited with 0, so a script took her for shut out. It now fails until every member reports her certificate among those that it refuses. It used to compare revisions, which two histories can share.
The revocation stands meanwhile, and the command can be run again. A node that refuses connections counts as unheard too: a firewall between it and the operator looks the same.

`user add --renew` and `credentials --renew_admin` only warn of such nodes. Their new certificate works by then, and a second run would replace it. To be sure of a user's old one, revoke her first.

**Test:** `a_cut_off_node_shuts_a_revoked_user_out.py`, in `tests/bugs/fixed`.
