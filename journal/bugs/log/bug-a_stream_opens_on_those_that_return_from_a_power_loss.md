# After a power loss, a new stream went to the machines that were still off

**Found by:** the simulator's operator's stories, in 5 of their first 80 seeds. It wasn't shown on real nodes.

**How it showed, and why:** With `replicas = 3`, all lost power and a bare majority returned. A stream that was being opened got two of the absent machines, and never opened.
A node that has yet to notice the new quorum calls itself unfit, and placement ranked it with the dead.

**Fix:** Three ranks. A node that answers and only lacks the quorum comes before one that is silent or full.

**What failed:** Ranking only by the nodes' reports. Most of those seeds still failed, since the client had passed on the same passing unfitness. A node that only the client doubts now has the middle rank too, and is asked before it is chosen.

**Tests:** `Plans.PreferNodesThatHaveJustReturnedToSilentOnes`, and `Operations.OpenAStreamOnThoseThatReturnFromAPowerLoss`, which pins three of the seeds.

**Cost:** None while enough nodes are fit.
