# Eight workers' calls were each saved in part

**Found by:** a model that wrote none of the code, testing the fixes to clients.

With a node paused for 1 s, all raised `TimeoutError`, with 88,000 to 145,000 of 150,000 shots saved. [The entry on grants](bug-grants_of_room_count_each_other.md) has the cause, the fix, the test and the cost.
