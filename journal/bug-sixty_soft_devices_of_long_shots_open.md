# A user's 41st soft device of long shots is refused: kept as a cost

**Found by:** a model that wrote none of the code, testing the fixes to soft input.

At d=15 and 10,000 rounds each reserves 53 MB, from 4.9 MB, since [its shot is now one window](bug-soft_windows_outlast_long_leaks.md). The default limits hold 40. No test pins that number.
