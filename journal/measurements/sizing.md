# What a workload takes

**Problem.** The estimate had a price for each defect and each round, and nothing else. 200 slow streams "wanted" 0.4 cores and took 1.75, and 3,000 wanted 0.1 and took 2.85.

It now has a price for each batch and each stream, on each replica. A node and its generator also take about a third of a core as soon as they wake at every turn, which 500 batches a second bring about.
All jobs share those wake-ups. So `sweep --check` counts them, and the queue doesn't: five small jobs would otherwise fill three small nodes.
