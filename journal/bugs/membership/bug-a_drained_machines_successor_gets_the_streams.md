# A drained machine's successor got no streams

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** `replace` swapped the old id for the new in each stream, and a drained machine is in none.

**Fix:** Without `replicas`, the newcomer is added wherever it replaces nobody.

**Test:** `Plans.GiveADrainedMachinesSuccessorEveryStream`.

**Cost:** None known.
