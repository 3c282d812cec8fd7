# A stripped sum counts a sweep's shots again

**Found by** the author of [the labels](../../decisions/whose-shots.md#what-no-label-can-show), who listed it as left over.

**How it shows.** A sweep's 1,000 shots are summed with another directory's 1,000, stripped of their labels, and appended to its `stats.csv`. It then counts 3,000, as sinter does.

**Why no rule is right.** A bare row of 2,000 independent shots can be the same text. The manual promises that it adds to the counts, and releases before 0.3.0 wrote no other rows.

**Tried.** Setting aside every bare row that has at least the directory's own shots and errors, which is less than refusing all. The script then passes. But `Out.LabelsTheRowsOfAnEarlierRelease` fails: a stored directory loses the rows that others had added to it.
Whether a row counts would also depend on how far the sweep had got when it looked, and a sum with a copy from mid-run would still pass. So it was undone.

**Fix.** The row has two meanings, so it no longer counts: every shot of a sweep's point needs a label, and the warning says how to give one. That deleted the comparison of counts and seconds, and the list of earlier counts in `tallies.json`.

Stored directories had counted bare rows, and must open whole. Two ways were weighed:

| Option | Verdict |
|---|---|
| Give those rows a label once | The label would travel. A row that was a bare copy of a colleague's would then pass for independent beside her directory, where it had been refused. |
| **Keep bare rows only while the point's total is what `tallies.json` already has** | Chosen. Bare shots can then never raise a count, and nothing new is stored. |

**Cost.** Those rows are set aside, with the warning, once others' rows of their point change. A count that an earlier release doubled stays doubled.

**Tests.** Its script, `Out.SetsAsideRowsThatMayHaveItsOwnShots`, `Out.KeepsBareRowsThatAnEarlierReleaseHadCountedButTakesNoMore` and `Out.ANewPointStartsFromNoRowWithoutALabel`.
