# A row appended after `sinter combine` set all others' shots aside

**Found by:** a model that wrote none of the code, testing [the fix](bug-rows_added_to_an_older_view_are_kept.md) that caused it.

**How it showed, and why:** 1,000 own shots, 2,000 combined in and 4,000 appended gave 1,000 and a warning, where 0.2.0 gives 7,000. Only a point's sole row could pass for a sum with the sweep's own.

**Fix:** Its first row can, whatever follows.

**Test:** A further case of `Out.TakesInRowsThatAreSortedCombinedOrAppendedAmidASave`, seen failing without the fix. The finder's script and its control passed once.

**Cost:** A larger row that is put above an older view's own passes for such a sum, as in 0.2.0.
