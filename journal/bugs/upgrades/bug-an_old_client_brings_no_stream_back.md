# An old client could bring a deleted stream back: no released one can

**Found by:** a model that wrote none of the code, checking faults before 0.1.0. 13 of 1,313 deleted names came back, empty.

**Cause:** That client's `Open` named no revision, so a paused node that carried it out late couldn't know of the deletion in between.

**What holds:** That client was never released. Those of 0.1.0 and 0.2.0 both name a revision, so the known issues were wrong to list 0.1.0. And a
node takes a missing revision for 0, so such an opening creates nothing once a name of its group has been deleted.

**Checked:** A client of 0.1.0 opened and deleted 36 streams beside a paused node, each of three in turn. None came back.

**Test:** `StaleOpening.OneThatNamesNoRevisionBringsNoDeletedStreamBack`, `Deleting.OutlastsAnOpeningThatAPausedNodeCarriesOutLate`.
The first fails if an opening without a revision skips the check for deletions.
