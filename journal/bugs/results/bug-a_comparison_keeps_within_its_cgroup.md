# A comparison's workers ignored the cgroup

**Found by** a model that wrote none of the code, checking what the program assumes of containers.

**How it showed.** `collect` with another decoder started a worker for each core of the affinity mask, whatever the CPU quota and the memory.

**Fix.** The cores are those that a sweep uses. For memory, a first worker takes 16 shots alone and reports its peak, and then as many start as fit in half of the limit.

**What was weighed.** An estimate from the model's size costs no time, but a custom decoder may take any amount for a model.

**Cost.** A task that is shared among workers waits for one more worker's start. A decoder whose memory grows with the shots that it has seen isn't bounded.

**Tests.** `test_comparison_workers.py`.
