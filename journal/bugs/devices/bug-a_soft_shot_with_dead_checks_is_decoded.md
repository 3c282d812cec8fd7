# Dead checks stall a long soft shot: partly fixed

**Found by:** a model that wrote none of the code, testing the fixes to soft input.

One shot of 15,000 rounds at d=15 took 41 s with 8 dead checks, from 0.2 s, and over 200 s with 24.
[Matching long leaks exactly](bug-a_long_leak_is_a_free_path.md) caused it. That entry has the change after which the first case took 32 s. The rest is a known issue, and no test bounds the time.
