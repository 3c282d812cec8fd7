# No live upgrade from 0.1.0

**The problem.** Nodes could run beside those of 0.1.0, at cluster version 1. That took branches in 26 files, and a review found that
they weakened every cluster, not only a mixed one:

| Kept for 0.1.0 | What anybody could do by it |
|---|---|
| Frames needed no checksum until one had one | A connection's first frame was delivered damaged. |
| Token 0 matched any stream | After a restore, a request could reach another stream with the same id. |
| A request without a token needed no opening | An owner from before a restore could evict its successor. |
| `end_hash` was optional | Entries went unchecked. |

Our own tests showed how easy that door was: 15 of their hand-made requests used it, as did a planted bug and four hand-written frames.

**Options.**

1. *Keep it.* Each new field then needs a rule for nodes that would drop it.
2. *A command that rewrites a stopped directory.* It would have to start etcd with a quorum to rewrite the catalog, and an old backup that is put back later would need it again.
3. *Convert as it is read* (chosen). Identities and tokens were already hashes of what 0.1.0 stored, so every node finds the same without agreeing on anything.
   `catalog/first_release.cc` adds only that a catalog is of version 2 at least. The first write makes that permanent, in a format that 0.1.0 refuses.

One ordering is left. A journal of 0.1.0 has no identity, and only the catalog of version 1 beside it shows that it is this cluster's. So the converted
copy isn't saved until the journal has been given one. If that copy is missing or damaged, the journal is set aside whole, and copied from the peers.

**If somebody upgrades node by node anyway,** the new node and the old ones can't exchange frames. The new `status` then says that no old node is safe to stop,
though the old one says that they are. Streams may stall until all are upgraded, but nothing is lost (`tests/bugs/replaced/an_unfinished_upgrade_can_be_undone.py`).

Live upgrades from f6cc9c6 and 843e18f still lose nothing: `scripts/upgrade-test`, once each, with four streams of 1,000 rounds/s and a job.

**Wrong guesses.** That token 0 came only from 0.1.0: `Delete` got its token after f6cc9c6, so that one request still accepts none. And that the converted copy
should be saved at once: a copy may be saved only after etcd has been read, or it forgets which nodes were strangers.
