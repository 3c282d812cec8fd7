# `collect` gave each row twice for all of our sinter names

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** With `decoders=list(seamgrid.sinter.decoders())`, sinter read 2,000 shots for 1,000. [Our fix](../upgrades/bug-sinter_keeps_two_releases_dead_checks_apart.md) gave each rule a second name, and `collect` gives a row for each name.

**Fix:** The second name gets no row beside another of its rule. Other repeated names keep theirs, as in 0.3.0.

**Test:** The script.
