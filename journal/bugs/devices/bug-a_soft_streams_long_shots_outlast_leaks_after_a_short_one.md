# A soft stream kept a short shot's windows for long ones

**Found by:** a model that wrote none of the code, testing the fixes to soft input.

Three errors at distance 9 were a logical error, which `decode_batch` corrected. `SoftReadout::steer` let a long shot resume a stream with any narrower windows.
[Such shots are now refused](bug-soft_windows_outlast_long_leaks.md), and that entry names the test. They need a stream of their own. The finder's script accepts no refusal, so it can't pass.
