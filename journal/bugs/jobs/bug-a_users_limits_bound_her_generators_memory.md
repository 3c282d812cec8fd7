# One user's gaps filled the generators' memory

**Partly fixed.** A model that wrote none of the code noted that no limit bounds a user's share of a generator. Measuring each kind of point then showed which grows.

**How it showed.** 16 streams with `gaps`, of distance 9 and 5,000 rounds, took a generator past 2 GB in 5 s. Their user's limits added up to 64 MiB. The same points unlogged reached 561 MB in 40 s.
In that time, splitting near its limit took 73 MB, whole shots of 500,000 rounds 87 MB, and a long window 40 MB.

**Cause.** Each point kept its shot's unrolled graph until its run ended, and each stream a decoder. Only the size of one shot was bounded.

**Fix.** On each generator, a user's graphs and decoders are kept only up to her `--model_mib`. The others are built again for each batch or lease.

**Rejected.** A refusal at `submit` would bound one job, and not a user's 500. Counting graphs as unread bytes would refuse jobs for the size of a disk that they don't use.

**Test.** `test_gaps_keep_to_their_users_memory` took 777 MiB without it.

**Cost.** Past the limit, gaps take longer, on their user's own threads. By default that is 30 million detectors a generator.

**Open.** Work under way isn't charged: each thread may hold one shot's graph for gaps or [splitting](../splitting/bug-splitting_a_long_shot_fills_no_node.md). `tests/bugs/open/a_users_limits_bound_her_generators_memory.py` takes 179 to 249 MiB by its first shot, and took 429 ten seconds later. Without gaps it takes 42.

**Tried, and undone.** One shot at a time for all threads, the graph's rows reserved ahead, and freed memory given back after each. It still took 174 and 183 MiB by the first shot, and up to 354 later.
So one such shot alone passes the bound, and a fix needs a graph that is built in less memory.

**Weighed.** Refusing such a shot at `submit` bounds no number of threads. Making unlogged leases wait for room would fill each machine's window of leases, and so slow other users.
