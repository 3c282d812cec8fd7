# `recover` named too few streams just after a node's start

**Found by** a model that wrote none of the code, testing the operator's tools. It saw it once.

**How it showed.** Without `--yes`, `recover` named no stream at risk, and with `--yes` it then named seven. Nothing more was lost, but the operator had agreed on a false forecast.

**Cause.** An old disk seems intact until its node hears what its peers remember of it, a moment after it first answers. `recover` waited for that only if the catalog might resume by itself.

**What failed.** On three nodes it never showed, in 10 runs, since two disks that seem intact are a majority there. It takes four: one drained and restored, one wiped, and one restored that starts while `recover` waits. That missed the stream in 9 runs of 12.

**Fix.** Before a rebuild, `recover` waits until the nodes that seem intact have compared their disks. The same 12 runs then all named the stream. Nodes that are cut off from each other never compare, so it gives up after 12 looks; `--yes` still names each stream before it gives anything up.

**Test:** `Recovery.WaitsForANodeToHearThatItsDiskIsOld`. **Cost:** up to 3 s more for such a `recover`.
