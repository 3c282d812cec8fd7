# A job needed a majority of generators

**Found by:** a model that wrote none of the code, following the known issues. 843e18f doesn't have it.

**How it showed:** With one node of three down, and another's generator failing to start, jobs stayed queued.

**Cause:** Only generators accept a lead, pass on its counts and vote on streams.

**Fix:** After three failed starts, the node runs a *witness* between its tries: a generator on one of its own threads, which loads nothing, takes no work and never leads.

**Options:** Counting the node for the lead alone would leave streams without votes, and counts on a minority. A witness in its own process would fail for the same reasons as the generator.

**Test:** `test_a_job_ends_with_one_node_down_and_one_generator_that_cannot_start`.

**Cost:** A broken invariant in a witness would stop its node. A generator that hangs still isn't stood in for, and is killed after 30 s.
