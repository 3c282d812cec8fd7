# Sorting parts a long row from its labels

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to results.

A later copy of some of it then counted twice: 61,000 shots for 51,000.

**Cause, as read.** Lines that carry labels on belong to the row above them.

**Test.** `tests/bugs/open/sorting_keeps_a_long_rows_labels.py`.
