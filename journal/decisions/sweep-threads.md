# The sweep's threads

**Roofline.** Apart from drawing, coding and checking, a sweep needs about 2.3 ns a defect of `night.toml`: 1.7 for sockets, and 0.6 for
two wake-ups a batch. The first release took 13. A wake-up costs 27 µs, and the night has 15,000 batches a second.

**Problem.** For each batch of corrections the client's thread took the workers' lock, and on a busy host it slept there. Twelve
workers set alarms a quarter of a millisecond apart, so they woke 3,800 times a second at 0.3 of the night. Switching threads was the
largest entry of the profile.

## What changed

- Posting pushes on a mailbox, and rings a futex only if no thread would look within a tick.
- One thread wakes at each tick that has work. A second looks 3 ms later in case the first is held up. The rest sleep until tasks are that late.
- The locks of a stream's feeder, reader, ledger and checker, and the workers' own, spin for 25 µs first.
- One client with several loops replaces several clients. The loops follow the batches too, not only the defects.
- The run looks at its streams every 50 ms, not 25.

## Measured

`night.toml` for 6 s on three nodes and 32 cores, in three alternating turns, with the same generator and client on both sides. That
host took twice the usual time for a defect (servers: 157 to 190 ns), and was contended in the first two turns. CPU is the sweep's in
ns a defect, without the reference sample.

| | CPU at the night | CPU at half | p50 lag at half, ms |
|---|---|---|---|
| Before | 26.4, 26.8, 24.1 | 30.1, 29.6, 26.3 | 11.5, 10.8, 8.6 |
| All changes, with a tick of 1 ms | 24.3, 23.3, 21.8 | 28.2, 26.5, 24.4 | 17.3, 11.3, 9.9 |
| **A tick of 0.5 ms** | 24.6, 24.5, 21.8 | 27.8, 23.9, 24.1 | 12.7, 9.5, 9.5 |
| A tick of 2 ms | 25.1, 24.0, 22.3 | | |
| 1 ms, with no spinning | 25.4, 23.4, 23.4 | | |
| 1 ms, looking every 25 ms | 23.9, 23.0, 23.1 | | |

The changes together save about a tenth, 2.3 ns. In the quiet turn, making rounds took 12.0 ns and checking 4.1, so the rest fell from
about 8.1 to 5.8. That includes going from two clients to one loop. Spinning and the slower look gain nothing that these runs can show.
Spinning stays for busy hosts, where a study of the release took the worst p99 from 150 ms or more to about 45 with it alone.
Ticks longer than 0.5 ms save nothing more, and add lag.

**A wrong guess:** that wake-ups were most of what was left. Longer ticks would then have helped. The profile is flat, and looks like
cache misses for each batch.

**Not built.** Running the feeder and the checker on the client's loop would remove both hand-offs, and check corrections while they are
in cache. But one fast stream could then use only one core, and a large batch would delay the pings that find slow nodes. Giving each
stream to one worker would remove its locks, with the first of those costs.
