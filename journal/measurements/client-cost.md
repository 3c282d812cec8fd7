# What a generator and its client cost

**The regression is only partly cured.** The night still costs clients 1.12 times the CPU of 843e18f, and servers and clients together 1.11 times, where the aim was 0.8.

## The problem

A sweep of the night took 1.14 to 1.24 times the CPU of 843e18f, and a job's generators 1.06 times for each small batch. On 25 machines a generator took 1.0 of a machine's 5 busy cores:
half in its workers, which draw, code and check, and half in its client's loops.

**Roofline.** A defect needs 1.2 ns of the workers, and took 12. A batch of 4 KB to five replicas needs about 10 µs of a loop, for TLS and TCP at their prices by the byte, and took 70.

## Much of the regression was a second loop

Counting time by thread found it. No bisection was made. The night on 32 cores of an EPYC, in cores, in three runs each:

| | Loops | They take | Workers take | Batches a second |
|---|---|---|---|---|
| 843e18f | 1 | 0.42, 0.43, 0.46 | 1.65, 1.70, 1.73 | 14,700 |
| 3cdcb20e | 2 | 0.63, 0.66, 0.70 | 1.73, 1.78, 1.82 | 15,600 |

Sending large windows in parts had added 6% to the batches. That took the loop's expected load over one half, at which a second starts. A loop's period went by its own load, so two loops turned four times as often as one,
and each turn writes to every link. Four cores never show it, since a sweep there has one loop at most. On 25 machines nearly every generator had two loops, for half a core in all.

The estimate now has a part for the batch and a smaller one for each copy, and a loop is full at 0.55.

## Each change by itself

Four shared Xeon cores, whose speed drifts. So the figure is the generators' CPU time, without the reference decoder, over the units' in the same run. A job of 2,500 streams of the big night on three nodes, at 6,000 batches a second.
Each row adds to the one before.

| Change | Two runs | Median lag, ms | |
|---|---|---|---|
| None | 2.62, 2.55 | 2.2, 2.5 | |
| An append is packed and hashed once for all replicas, and checking is as below | 2.52, 2.49 | 2.5, 2.7 | Kept |
| A cold stream's state is prefetched whole | 2.52, 2.51 | 2.2, 3.0 | `experiments/client-prefetch.patch` |
| A crowded loop's period goes by the root of its load | 2.30, 2.26 | 2.8, 2.9 | Kept, and then doubled below 1 ms |

**A wrong guess:** that the flat profile was cache misses, one at each function's start. At such loads turns matter more: half as many wake-ups took a fifth off the loops.
With 125 streams and TLS, the figure was 1.26 at first, 1.05 with the rows that were kept, and 0.89 with the doubled period and the changes of the next sections. Those are single runs.

Slow streams may also wait 4% of the time between their batches, and a link's rest ends at 32 KiB and not 12. Neither was timed by itself.

## Drawing, coding and checking

`sweep_perf --benchmark_filter=stages`, with the variants at once on one Xeon core. Medians of seven turns, in ns a defect.

| Idea | Stage | Big night | Night | Big night, AVX2 | |
|---|---|---|---|---|---|
| Ages from 8 to 16 rounds of a batch, and one pass over the edges of all its shots | Check | 5.45 to 4.55 | 4.10 to 3.53 | 6.35 to 4.99 | Kept |
| Hashing that doesn't stop at each round | Digest | 0.93 to 0.88 | 0.66 to 0.67 | 1.40 to 1.27 | Kept, since that pass uses it |
| Flipping bits from eight places in turn | Draw | 6.60 to 6.45 | 4.86 to 4.73 | 8.92 to 9.16 | `experiments/drawing-orders.patch` |
| Sorting short shots' rounds by their table too | Draw | 6.45 to 6.03 | 4.73 to 4.99 | 9.16 to 9.01 | The same |

A stream's first 256 rounds still all give their ages. That was added later, and isn't in these figures. Lags were never sampled.

That is about 6% of the four stages, **which stay eight or nine times their floor.** No loop is over a sixth of them. Two ideas were dropped on paper. A linear fingerprint would halve the hashing,
but saved cursors hold the present one. Lingering 16 ms and not 8 would spare the big night 37% of its batches, and add 8 ms to the p99 of streams that are at 50 already.

## Stalls

| Suspect | Finding |
|---|---|
| Fresh memory | The allocator gave pages back after 10 s, and the threads on a round's path took new ones: 120 faults a second in three generators, and 1,400 in the reference decoder. Pages are now kept for two minutes, and given back by another thread. That leaves 6 and 50. |
| Workers that wait for a core | On 25 machines they waited as long as they ran. They now have the loops' short slices, and call for help after 1 ms and not 3. The p99 from due to made was 4.3 ms before and 3.4 after, on other hosts and with other changes. |
| Scans of all streams | Timeouts and a share's ticks now come from a heap, and moving streams from a set. Consumers report in slices, over ten ticks. A histogram visits only its filled buckets. None was timed by itself. |
| Redials, cursors and reports to the lead | With two of five local nodes dead for 20 s, four turns or tasks of over 3 ms ran for over 2, and none for over 4.1. |
| All of them, on 25 machines | Outside the slowed machines, client loops had a turn of over 20 ms in 2,411 tenths of a second. In 2,336 the loop ran or waited for a core for most of it, and ran for less than half. It ran for most of 46, and 15 of those had a page fault. |
| Relays | With three of [five machines](five-machines.md) left, most late spells came with 5 to 20 MB more into and out of one machine. [BBR's pauses](stalls.md) would start such relays. Whether they helped or hurt wasn't tried. |

So no periodic stall of the generator's own was found. Two visits of all streams are left. The takeover copies every stream's spell twenty times a second, on a thread that no round passes, for about 0.5% of a core at 830 streams.
And a client reviews all its consumers when a node becomes suspect or ceases to be.

## In all

24c7aeed in turn with 843e18f, on the 32 cores. The night is a sweep of 8 s on three nodes, with fresh seeds and no TLS.

| | 843e18f | Now | Medians |
|---|---|---|---|
| The night: clients, ns a defect | 17.0, 16.8, 17.4 | 19.7, 19.1, 18.9 | **1.12** |
| Its loop, cores | 0.39, 0.38, 0.41 | 0.49, 0.47, 0.46 | 1.21 |
| Its workers, cores | 1.57, 1.54, 1.59 | 1.76, 1.73, 1.74 | 1.11 |
| Its servers, ns a defect | 83.6, 82.5, 84.6 | 94.6, 92.2, 91.1 | 1.10 |
| Its lag, p50 / p99 in ms | 11.5 / 23, 11.4 / 21, 11.6 / 21 | 7.5 / 15, 7.3 / 35, 7.3 / 15 | 0.64 |
| `bench/batch_cost.py --seconds 4`: generators, µs a batch, one run | 74.3 | 67.3 | 0.91 |

- The workers' rise isn't traced, and the check's gain doesn't show. They have 6% more batches, and calling for help sooner may spread them over colder caches. Units rose by 7% too.
- `batch_cost.py` now starts to measure once the reference decoder's free time is spent, in both builds. That alone was up to 14 µs a batch, so 0.91 doesn't compare with the earlier 1.06.
- On 25 machines generators still take 22 ns a defect, as before.
- One sweep of four streams at a round a microsecond and 121 slower ones, to five nodes with TLS, had a lag of 5.9 / 12.5 ms. Its busiest thread took 0.51 of a core. That is one run, with a generator's workers and client, but no job.
- Five nodes held 10,000 streams at a hundredth of their rates, with the stagger, in one run of 15 s: 7.9 / 16.5 ms on 11.2 cores.

## Fewer batches, and fewer workers: neither was kept

25 machines miss the big night for want of about a fifth of their CPU time. In a profile from one of them, no function has a fifth of the workers or of the client's loop, so no one loop's tuning can give that.
What every stage shares is the count of batches. **The guess** was 150 µs of fixed cost for each, over a generator and five nodes, so that 37% fewer would save a tenth of everything.

| Variant | Change |
|---|---|
| Linger | A small window waits 16 ms for others, not 8, and until 32,000 defects, not 16,000. The two weren't timed apart. It is `experiments/longer-linger.patch`. |
| Late help | A busy worker calls for another after 3 ms, as in 843e18f, not 1. That is `kBacklog` in `workers.cc`. |

They ran in turn on 32 virtual cores of an EPYC, three times each, with a fresh seed for each turn. One build had all three settings. No correction was wrong.
First the night, as a sweep of 6 s on three nodes:

| | Clients, ns a defect | Servers | Batches a second | Median lag, ms | p99 |
|---|---|---|---|---|---|
| 843e18f | 18.4, 18.4, 17.8 | 88.4, 88.9, 86.8 | 14,700 | 12.2, 12.0, 11.8 | 22, 22, 22 |
| Unchanged | 19.9, 19.0, 19.1 | 94.3, 90.2, 92.1 | 15,600 | 7.5, 7.2, 7.3 | 15, 15, 15 |
| Linger | 17.5, 17.3, 19.0 | 88.3, 88.1, 95.2 | 10,850 | 9.4, 9.4, 11.3 | 22, 22, 26 |
| Late help | 19.0, 19.1, 18.3 | 92.4, 91.9, 88.6 | 15,600 | 7.6, 7.7, 7.5 | 15, 16, 15 |

Clients and servers each take 1.04 of 843e18f's time here, against 1.12 and 1.10 above. **That is no gain:** they cost what they did, and 843e18f was slower in these runs.

Then the big night for four machines, as a job of 9 s on five nodes with TLS and five replicas. CPU is in cores, over 4 s of it:

| | Workers | Client loops | Everything | Batches, thousands | Median lag, ms | p99 |
|---|---|---|---|---|---|---|
| Unchanged | 3.22, 3.03, 3.08 | 2.19, 2.03, 2.05 | 24.0, 22.6, 22.7 | 250, 241, 251 | 10.9, 8.5, 8.6 | 22, 17, 18 |
| Linger | 2.84, 2.79, 2.86 | 1.89, 1.86, 1.90 | 22.0, 21.7, 22.0 | 154, 151, 154 | 10.6, 9.4, 10.2 | 25, 22, 25 |
| Late help | 3.00, 2.99, 3.02 | 2.12, 2.08, 2.13 | 23.4, 22.7, 23.0 | 250, 240, 251 | 9.2, 8.8, 8.8 | 17, 18, 21 |

- **The guess was twice too high.** 38% fewer batches save 8% of a generator and 4% of everything, in the median. The disks' threads took a sixth more, perhaps since loops with fewer batches turn, and so sync, more often.
- Lingering pays for that with 3 to 7 ms of p99, where 25 machines have 11 to spare. It may still win on machines that are full, which wasn't tried.
- Late help saves 2 to 7% of a job's workers, and nothing that shows in the whole. It may be part of the regression. Early help stays, for the workers that wait for a core.
- Listing a bitmap by its nonzero bytes was dropped on paper. A round of a small code would take two or three steps with a branch that can't be predicted, for eight with one that can.

## Ten thousand clocks in step

They can't hold on one machine. Every stream ends a window at the stop, which for the big night is about 72 million defects if each is half full. At 48 ns on each of 32 cores, that takes 110 ms.
For a slow stream in a short run that one window is over 1% of its rounds. So the [stagger](many-streams.md#staggered-clocks) stays.
