# An upgrade of a cluster that was once recovered reported lost rounds

**Found by:** a model that wrote none of the code, testing restores and upgrades. No release had it.

**How it showed, and why:** In a rolling upgrade from 0.2.0 under load, every node set its journal aside and asked for `recover`.
[An earlier fix](../log/bug-rounds_of_a_missed_move_are_kept_or_named.md) has each replica save the last recovery that it has seen. The
journals of 0.2.0 lack that field, so it read as 0, and each replica seemed to have missed the recovery.

**Fix:** The field is optional. Where it is absent, the node takes the last recovery in the copy of the catalog that it starts with, and
saves that. So a node of 0.2.0 that really missed a recovery still reports its streams.

**Test:** `Simulation.DoubtsAnEarlierReleasesJournalOnlyIfItMissedARecovery`.

**Cost:** Each stream's state is saved once more at the first start after the upgrade.
