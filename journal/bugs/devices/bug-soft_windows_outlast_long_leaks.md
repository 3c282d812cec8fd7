# Leaks of over 256 rounds outlasted soft input's windows

**Found by:** the author of [the first fix](bug-windows_suit_leaked_measurements.md).

**How it showed, and why:** Beside a leak of 3,000 rounds, three errors defeated distance 9. A leak that leaves its window is a false boundary.

**Fix:** A shot of a fixed length is one window, if up to 16 times the widened core holds it, within 4 million detectors. A stream keeps its first windows.
At first it took longer shots too, and a tester showed that those then differed from `decode_batch`. Now it refuses them.

**Test:** The script, and `test_a_soft_stream_resumes_only_at_a_length_that_its_windows_hold`.

**Cost:** Such a device answers at its shot's end. At first it also [reserved room for two shots](bug-sixty_soft_devices_of_long_shots_open.md).

**Left open:** Endless and longer shots. [No windows outlast every leak](bug-endless_soft_shots_outlast_long_leaks.md).
