# Ctrl-C escaped the `try` around `append_measurements`

**Found by:** a model that wrote none of the code, testing the fixes to clients.

The first fix for [lost flips](../clients/bug-ctrl_c_loses_no_flips.md) caused it. That entry has the cause, the second fix, the test and the cost.
