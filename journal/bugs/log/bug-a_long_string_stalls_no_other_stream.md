# A shot that only a very long string explains held up other streams

**Found by:** a model that fixed [the unexplained shot](../results/bug-one_unexplained_shot_stalls_no_other_stream.md).

**How it showed, and why:** Two wrong bits far apart in a toric shot make two clusters grow through all the rounds between. Each stride looked at
all of their rows, so the time grew with the square of the rounds. The shot has few bytes, so it was expected to be quick, and ran on a prompt
worker. It was then late, and its retries took the other workers. None could be interrupted.

**Fix:** After 1,024 ticks of growth, which ordinary noise doesn't reach, every decoder pauses regularly. Then:

- The kernel drops the rows whose edges all stay in their cluster, which changes no result.
- A prompt worker that has taken twice the expected CPU time and 2 ms gives the order up, and it goes on as bulk work.
- A bulk worker shows that it is making progress, so no copies are started, and it ends an order that was cancelled.

With two such bits 20,000 rounds apart at d=9, on four units, the shot hadn't ended after two minutes, and a background stream waited over a minute. Now it takes 0.8 s,
and no other stream waits over 0.03 s. Beside forty of them another user's clocked stream waited 0.04 s, and the same user's, being past their share, 0.65 s. These are single runs.

**Test:** `LongStringTest`, `SchedulerTest.AWindowThatAPromptWorkerGivesUpIsBulk`, `KernelTest.GrowsOnlyTheEndsOfALongCluster` and
`MatchesTheReferenceWhenClustersGrowForThousandsOfTicks`.

**Cost:** One more comparison in a chain's stride, and a few stores for each order. Such a shot of a stream with a clock is started twice.
Like any giant, it holds one bulk worker until it is done. The last resort, and a chain's slices, still take quadratic time on it.
