# Slow commits throttled a stream

**Found by:** a model that wrote none of the code, testing the writer's window. [The fix of a
collapse](../jobs/bug-a_job_catches_up_after_a_long_power_loss.md) caused it.

**How it showed, and why:** The window was 64 KiB plus what was committed in about 0.5 s, so it couldn't grow while a commit took
longer than that. With syncs of 600 ms, a producer of 1,500 shots/s was 13 to 15 s behind after 16 s. Round trips of 0.7 s did the
same.

**Fix:** The window is stretched by what a commit takes on empty links, up to 1 s. A replica reports how long its answer waited
for the disk, and a link remembers its shortest round trip. No queue on a link lengthens either, so the collapse's feedback stays
cut. Two tries failed first. A longer fading time let the window grow only 1.5 times a commit. The failure detector's delays were
far too short, since it takes the answer to a link's own ping for that of its probe.

**Test:** `SlowDisks.HoldBackNoClockedProducer` and `WriterTest.ADistantClientFillsItsWindowButAQueuedOneDoesNot`, both seen
failing without the stretch, and `CoreTest.ALinksRoundTripIsItsShortestThoughPingsOverlap`.

**Cost:** A field in `Appended`, and two readings of the clock for each append. The window still opens gradually. With a stretch of up to 2 s, in one run of 17
s a case, at 300 shots/s, a stream was at most 2.3 s behind at a round trip of 0.7 s and 5.0 s at 1.2 s, and then level with
0.2.0's client. At 1,500 shots/s, which is near the bound of 8 MiB, it stayed 2.2 to 3.4 s behind on slow disks, against 1.2 to
1.9 s. It caught up in 10 s at a round trip of 0.7 s, and neither client did at 1.2 s.

**Later:** Those figures are from before the stretch was [cut back](../jobs/bug-a_job_catches_up_on_slow_disks_and_links.md). The script's producer was then 3.6 s behind, where it
allows 4. Long round trips weren't measured again.
