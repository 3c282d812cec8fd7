# On nodes of 0.3.0, any bare length resumed a stream

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** 100 shots became 51. Those nodes give no [glance](../limits/bug-a_refused_opening_fences_nobody.md), and no objection passed for consent.

**Fix:** Without a glance, the check opens the stream to see its last shot.

**Test:** `tests/bugs/fixed/a_wrong_bare_length_is_refused_by_older_nodes_too.py`.

**Cost:** There, the refusal fences the running clients.
