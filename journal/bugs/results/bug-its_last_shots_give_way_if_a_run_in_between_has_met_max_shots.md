# A killed run's last shots passed `max_shots`

**Found by:** a model that wrote none of the code, reading it.

**How it showed, and why:** A run on a cluster is killed, and the next, without that cluster, meets `max_shots`. A third run on the cluster
then added the shots in the first one's cursors, in place of which the second had drawn its own.

**Fix:** If a run has come in between, a stream's last shots are left out where they would pass `max_shots`. The choice doesn't look at
their errors, so it biases no rate.

**Test:** `KilledRun.ItsLastShotsGiveWayIfARunInBetweenHasMetMaxShots`.

**Cost:** Those shots, of up to 10 s.
