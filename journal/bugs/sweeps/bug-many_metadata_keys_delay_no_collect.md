# Many keys of metadata delayed `collect`

**Found by:** a model that wrote none of the code, testing the fixes to results.

A task with 4,000 keys took 13 s of CPU time. [The new bound on metadata](bug-small_ways_to_lose_a_calls_counts.md) took quadratic time, and `analyze` already did. Both are fixed, at no known cost.
`test_each_key_is_looked_at_only_a_few_times` covers `analyze`. Only the finder's script checked the bound's time, and the project has no test of it.
