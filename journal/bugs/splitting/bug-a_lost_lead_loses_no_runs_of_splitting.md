# A job's runs of splitting were lost with its lead

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** One node of three was killed, and a timed job ended `done` with 554 of the 4,081 runs that it had shown.

**Cause:** Readers and new leads ask any majority, but each point was told to a few nodes: a split one only to the lead's, an unlogged one to seven more, and one with streams to their replicas.
The time used was saved everywhere. A lead without a majority also went on counting, to nodes that `job show` would ask.

**Fix:** Every node is told every point. A lead counts again only once a majority has taken its last count, and meanwhile deals nothing and charges no time. The choice of keepers is gone, and so
is a node's request to the lead's for the other points. A node saves the counts on a thread of their own, which waits for no fetch.

**Options:** Spreading seven keepers over the racks still leaves them a minority. Readers could show only what a majority holds, but earlier clients wouldn't, and a node that had just returned would lower the figure.

**What failed:** At first a new lead's first count needed no majority. Two leads without one took turns, and each turn added a count. The third test found it.

**Tests:** `ShownCounts.*`, all three of which fail without the fix.

**Cost:** With `replicas`, the lead sends each changed point to all nodes, as it always did without. That is about 100 bytes a second for each point and node.
