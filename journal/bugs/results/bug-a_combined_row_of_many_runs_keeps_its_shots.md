# A row was left out for the length of our own labels

**Found by** a model that wrote none of the code, testing from outside. After `sinter combine` of 4,000 runs, a point fell from 4,001,000 shots to 1,000.

**Cause.** The reader copied Python's limit of 128 KiB on a field, which about 3,100 labels pass.

**Fix.** It reads any number of labels. To keep the file readable for sinter, it writes those after the first 1,000 in rows of 0 shots below the row, and joins them again on reading.
Dropping labels would let a copy of one run count twice. Dividing the row would invent each part's errors.

**Cost.** If a sort parts those rows from theirs, they are set aside with a warning, and the shots stay without those labels.

**Test.** `Out.ACombinedRowOfThousandsOfRunsKeepsItsShotsAndLabels`.
