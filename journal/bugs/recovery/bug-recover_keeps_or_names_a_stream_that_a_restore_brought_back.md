# `recover` deleted a stream again that a restore had brought back

**Found by:** a model that wrote none of the code, testing upgrades and restores.

**How it showed, and why:** A stream was deleted by mistake. Two nodes of three were restored, resumed, and acknowledged 100 more shots. The third returned, and `recover` dropped the stream without a word. A job that had been cancelled
lost its later counts likewise. Rounds write nothing to the catalog, and only a write marked a term. So the restored copies looked like mere ancestors of the third's, and weren't merged.

**Fix:** Each node, once in a run, marks etcd's term if nobody has. A restore starts nodes, so every resumption is now a fork, and `recover` keeps both sides of a fork.

That was too little. The new test failed once, when the producer finished in the 2 s before etcd resumed, and the third node returned at once. So `recover` also keeps a user's stream
that most of its replicas' copies still list, whatever the newest says.

**Not chosen:** A mark at every election, which uses up the catalog's memory of marks and shows no more forks. Nor does a node wait for its mark before it serves: streams resume without etcd, so that would
prove nothing, and a full etcd would stop all reads.

**Test:** `test_recover_keeps_a_deleted_stream_that_a_restore_brought_back`, `Rebuild.KeepsADeletedStreamThatMostOfItsReplicasHaveAgain`, and for the whole kind `CatalogSimulation.RecoveryKeepsTheStreamsOfBothHistories`.

**Cost:** One write to etcd after a start. A stream that the other history deleted comes back even if nobody has written to it since the restore.
