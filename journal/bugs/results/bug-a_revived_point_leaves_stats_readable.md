# A revived point made `stats.csv` unreadable

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** While the file can only be appended to, a point that had been superseded got rows under its plain name
again. sinter refuses one id with two decoders.

**Fix:** Appended rows take the name that the point's rows have. The next rewrite renames them.

**Test:** `Out.AppendsToAPointUnderTheNameThatItsRowsHave`.

**Cost:** None known.
