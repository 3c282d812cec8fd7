# A lost rack took a job's counted shots with it

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** On 21 nodes in three racks, one rack was lost, and a point fell from 8.2 million shots to 0.67.

**Cause:** Its seven keepers were every third node, and so all in one rack.

**Fix and cost:** Those of [the lost lead](../splitting/bug-a_lost_lead_loses_no_runs_of_splitting.md).

**Test:** `ShownCounts.OutlastTheLeadAndAnyMinorityWithIt`, whose 21 nodes lost a whole point without the fix.
