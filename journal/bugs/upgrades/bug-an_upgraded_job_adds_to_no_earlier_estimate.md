# An upgraded job added new runs of splitting to an old estimate

**Found by:** a model that wrote none of the code, upgrading a cluster under a job.

**How it showed:** The job ended with one estimate from both methods. The earlier one's runs can be many times too low.

**Cause:** The method is part of a point's id, and a stored plan has its ids already. So has any that an earlier client submits.

**Fix:** A plan says which method its ids stand for. An earlier one's point gets a *successor*, with an id of its own and no runs. The old estimate stays beside it, superseded.
The two travel in separate fields, so a lead of 0.3.0 can add only to the old one. A lead deals runs only to generators of its method, and a generator takes none from an earlier lead.

**Rejected:** Failing the point, since jobs go on through an upgrade. Starting afresh under the old id, which drops runs that were shown, and gives two methods one id.

**What failed:** The first version dropped an old point without runs, and then looked it up. So a job that an earlier client submitted to upgraded nodes never ended.
A generator that only declined an earlier lead's runs stalled the point, and let that lead end the run without its successors. It now turns such a lead away while any run is split.

**Test:** `tests/upgrades/test_job_upgrades.py`, and `SplitDealer.KeepsTheRunsOfAnEarlierMethodApart`.

**Cost:** The point starts again, and a timed job has only its remaining seconds for that. An earlier client sees the successor only once the run has ended.
A built-in circuit's successor hasn't the id that a new submission gets, so an extension by a new client starts once more.

While an extension that 0.3.0 submitted runs, a tester saw that release's `job show` mark the successor as superseded. By reading, that client does so itself, to any other point with the labels of the run's own. Today's client is right.
