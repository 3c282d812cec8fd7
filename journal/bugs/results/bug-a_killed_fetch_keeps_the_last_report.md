# A killed fetch lost a report

**Found by** a model that wrote none of the code, testing jobs. It once saw a directory without `report-2.json`.

**Cause, as read.** A kill between writing `run.json` and renaming the last report left that report to be overwritten.

**Fix.** Writing a report first sets aside one of an earlier run, under the number that it bears.

**Test.** `Out.AKillAsARunIsAddedCostsNoReport`.

**Cost.** The last report is read once more.
