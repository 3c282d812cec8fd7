# In mid-upgrade, one dead node stopped a job of splitting

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

[A fix](bug-an_earlier_lead_drops_no_new_runs_of_splitting.md) began no new runs while earlier generators could be a majority, and took a silent node for one of them.
Runs can be made again, so a lead now waits only 15 s for a node that is away. The script is in `tests/bugs/fixed`.

That lost the new runs if the node returned with the earlier release. [The next fix](bug-a_returning_earlier_node_drops_no_runs_of_splitting.md) waits for nothing.
