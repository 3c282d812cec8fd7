# A user's 41st soft device of long shots was refused

**Found by:** a model that wrote none of the code, testing the fixes to soft input.

**How it showed, and why:** At d=15 and 10,000 rounds each reserved 53 MB, from 4.9 MB, once [its shot became one window](bug-soft_windows_outlast_long_leaks.md). That is two windows of over 16,000 rounds, at an estimate that is generous for a surface code.

**Fix:** Stretching a window to hold a shot adds nothing to its reserve. Such a shot is admitted as a long one that is decoded whole always was: past its reserve, up to twice the shared bounds.
A closer estimate of the shifts would only have moved the limit to about 70 devices.

**Test:** The script, and `test_long_soft_shots_are_finished_past_their_reserve`.

**Cost:** If a user's unfinished shots really take twice her bound, she hears it from an append, and no longer on opening.
