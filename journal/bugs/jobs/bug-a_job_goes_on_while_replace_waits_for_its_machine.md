# A machine that was only awaited counted in the jobs' majority

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** With one of three machines dead, no job ended and `job show` failed while `machine replace` waited for the new one.

**Cause:** Two of four members answered.

**Fix:** Leads, uploads and readers leave out one member that has never served. With only one left out, a majority of the rest still overlaps any majority of all.

**Test:** `test_a_job_ends_while_a_dead_machines_successor_is_awaited`. **Cost:** None.
