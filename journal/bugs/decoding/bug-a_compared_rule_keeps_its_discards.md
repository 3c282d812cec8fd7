# A rule that was compared later showed no discards

**Found by** a model that wrote none of the code, testing `collect`. In an extended directory, the first rule discarded half its shots and the second none.

**Cause.** A comparison counted only the shots that were kept. **Fix.** It [counts its discards too](../../decisions/versus-items.md), which costs a few more keys in the row.

**Test.** `test_a_stored_comparison_goes_on_and_says_how_much_is_itemized`.
