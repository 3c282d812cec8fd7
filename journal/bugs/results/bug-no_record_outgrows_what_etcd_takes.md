# Large jobs passed the limits of etcd and of a request

**Found by:** a model that wrote none of the code, reading it.

**How it showed, and why:** A record lists each run's users, and etcd takes 1.5 MiB. Past that, `submit` retried and ended in "may have been
accepted". A record just under it could never have ended, since a run's end adds to it. And the lead sent all runs' counts in one
request, of which a node takes 32 MiB: about twenty jobs of 20,000 points would have stopped every job.

**Fix:** A run that takes the record past 1 MiB is refused, and a failure's text is cut at 2,000 characters. A visit carries 8 MiB of counts,
or one run's, and the runs take turns.

**Test:** `JobPlans.NoRecordOutgrowsWhatEtcdTakes` and `JobProgress.RunsThatDoNotFitInOneVisitTakeTurns`. The second limit was never reached on a real cluster.

**Cost:** None below those sizes.
