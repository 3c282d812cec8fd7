# Under a limit on file sizes, a cluster stopped taking models

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** Such a limit holds for files in memory, and the stores of models and of large orders never used an
offset again.

**Fix:** Both take the lowest gap that fits. A model is known by a key of its own, in the field that was its offset, so pools of
both releases still lend to each other.

**Test:** `ModelStore.UsesAPlaceAgainAndNoUnitTakesOneModelForAnother` and
`OrderStore.StaysAboutAsLongAsWhatItHoldsAndOverwritesNothing`.

**Cost:** None known.
