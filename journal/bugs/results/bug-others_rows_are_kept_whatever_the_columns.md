# Others' rows dropped out of a `stats.csv` with other columns

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed:** With a column of notes added, which sinter reads, the next run set the file aside and left 40,000 of its 55,700 shots.
Rows appended under such a header of their own stayed uncounted, and sinter could no longer read the file.

**Cause:** Rows were read by position, and a second header passed for a foreign row.

**Fix:** Such a file is still kept as `unread-stats.csv`, but each row that can be read by its header goes into the new one. If one of a
sweep's own points has a row that can't, its other rows stay out too, since one might be mistaken for the sweep's.

**Test:** `Out.KeepsOthersRowsWhateverTheColumns`, `Out.ReadsAppendedRowsByTheirOwnHeader`. `Out.TakesNoOthersRowForOursThatCannotBeRead`
guards the exception.

**Cost:** The extra columns are only in the file that is set aside.
