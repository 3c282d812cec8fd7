# Slow commits throttle a stream: not fixed

**Found by:** a model that wrote none of the code, testing the writer's window. [The fix of a
collapse](bug-a_job_catches_up_after_a_long_power_loss.md) caused it.

**How it showed, and why:** The window is 64 KiB plus what was committed in about 0.5 s. If a commit takes r seconds, and r is
over 0.5, that allows 64 KiB / (r - 0.5) a second. With syncs of 600 ms, a producer of 1.5 MB/s was 13 to 15 s behind after 16 s,
against 1.1 s before. Round trips of 0.3 s cost nothing.

**Fix:** None yet. The window stays, since the collapse that it ends followed an ordinary outage and stopped every stream.

**Test:** `tests/bugs/open/slow_disks_hold_back_no_clocked_producer.py`.

**Cost:** None.

**Left open:** The fading time could be twice the shortest recent commit, if that is longer than 0.5 s. Rerun the collapse's
script after any change. The window also doesn't fade at rest, so a burst after one may leave a long tail.
