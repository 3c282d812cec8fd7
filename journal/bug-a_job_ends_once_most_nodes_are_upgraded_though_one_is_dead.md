# In mid-upgrade, one dead node stopped a job of splitting

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

[A fix](bug-an_earlier_lead_drops_no_new_runs_of_splitting.md) began no new runs while earlier generators could be a majority, and took a silent node for one of them.
Runs can be made again, so a lead now waits only 15 s for a node that is away. The script is in `tests/bugs/fixed`.

**Cost, and open:** If that node returns with the earlier release, and all upgraded ones then fail, the new runs are dropped. `tests/bugs/open/a_returning_earlier_node_drops_no_runs_of_splitting.py` shows it.
An earlier lead can't be made to keep them, so the only other fix is to keep the earlier, wrong method in the program.
