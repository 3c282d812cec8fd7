# Switching drained machines off stopped the catalog

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Three of seven were drained and then stopped, and the other four had no quorum. Draining lowered the number of voters to five, but nothing looked at who they were.

**Fix:** Being drained counts before racks wherever voters are chosen: for one that is left over, for a free place, and for a spare that displaces one.

**Tests:** `Voters.DrainedMachinesHandTheirVotesOn`, seen failing without the fix. The simulator's brute-force check of the voters now has the same order, so it fails if a drained one votes needlessly.

**Cost:** Handing a vote on takes 10 s or more, so go by `safe_to_stop`. A rack that is all drained has no voter. Nothing changes until all nodes are upgraded, since earlier releases would take their places back.
