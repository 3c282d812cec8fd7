# A start that was cut short in an upgrade set the journal aside

**Found by:** a model that wrote none of the code, testing upgrades and long lives.

**How it showed, and why:** The first release's journal has no identity, and is trusted only beside a catalog of version 1. The
control plane saved one of version 2 before the journal had been read and named. The next start took the journal for a stranger's.

**Fix:** A node that starts with a catalog of version 1 saves none of version 2 until its journal has synced the identity.

**Test:** `test_a_start_that_fails_in_the_upgrade_keeps_the_journal`.

**Cost:** None known.
