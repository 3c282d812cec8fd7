# Two drains at once left fewer than three machines at work

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** Of three `machine drain` commands at once on four machines, two or more succeeded in about one try of 50. A stream was left on
two copies, and once on one.

**Cause:** The plans that share a `CatalogEdit` all see the catalog from before it, so each drain counted the other leaver as staying.

**Fix:** A change of machines waits for the next edit if this one writes a member. That also ends two machines at one address, one successor for two
machines, and moves to a machine that is being removed. `AdmitNode` checks before it writes, since a refused plan's writes stay in the edit.

**Elsewhere:** Submissions in one edit could pass their user's limits on jobs and on their models together. They now count the jobs that the edit writes.
Submissions through different nodes at one moment still don't see each other. Commands for users read only the record that they write, and openings
already counted each other.

**Tests:** `GatheredPlans`.

**Cost:** Changes of machines that come at once take a transaction each.
