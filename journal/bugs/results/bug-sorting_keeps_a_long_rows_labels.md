# Sorting parted a long row from its labels

**Found by** a model that wrote none of the code, testing the fixes to results. A later copy of some of it then counted twice: 61,000 shots for 51,000.

**Cause.** Lines that carry labels on belonged to the row above them.

**Fix.** All lines of such a row have the count `row:HASH`, of 0, and are joined by it wherever they lie. The row's first label wouldn't do, since its older copies have that too.

**Test.** `Out.TheLinesOfLongRowsMayLieInAnyOrder`.

**Cost.** About 30 bytes for each thousand labels.
