# Points without a clock

**Roofline.** A shot needs only drawing, decoding and checking: an estimated 11 ns a defect on a Zen 5, with no wake-up, socket or disk. Through three nodes the floor is 17.

## The problem

A point without a clock is only statistics, yet its rounds went through three nodes' journals: 209 MB/s of synced writes on 8
cores, or 6 TB a night. It used only as many streams as `count` said, and each stream ran ahead of its corrections, so
`max_errors = 100` ended at 2,019 with `count = 50`.

## The design

`RangeDecoder` turns a range of shots into the list of those that failed. It reads no clock and saves nothing, so a cluster's unit
could run it. `PrefixCount` adds ranges in order. Threads were dealt them by a class of the sweep's own, until [sweeps took the jobs' dealer](#one-dealer-for-sweeps-and-jobs).

| Choice | Other options | Why |
|---|---|---|
| Stop at the very shot that meets a rule | Stop at the end of a range, and save only tallies | The count then depends on the seed alone, and not on how ranges are sized. So ranges may grow as they please. It costs a list of failed shots. |
| Ranges grow with what has been counted | One size | All threads together stay within half of the count, so little is wasted past `max_errors`. |
| A thread keeps to one point for a while | A decoder for each thread and point | A hundred points on 32 threads would keep 3,200 decoders' scratch. |
| Points share by expected defects and rounds | By measured time | It needs no clock, and is near enough. |
| Each point poses as a stream on no cluster | A second kind of record | Tallies, failed shots and recovery after a kill then work unchanged. |

Stopping at the k-th error makes errors over shots too high by about one part in k, as stopping near it did. That is a tenth of the
rate's own uncertainty at k = 100.

The decoder checks each correction against its syndrome. The sample adds a check that shares no code with it: one shot is decoded
again by itself, and must cancel its syndrome by the sweep's fingerprint, give the verdict that was counted, and match the reference
on one segment.

## Measured

Shots a second on 4 cores of a busy Zen 5, in two runs of 8 s. Two modules, d rounds, 0.1% with an 8% seam, under `correlated`.
The first version had `count = 4` and version 1 of the rule. Sinter had 4 workers and today's decoder. Other jobs left these runs
2.5 to 4 of their cores.

| d | Through the nodes, first version | `sinter collect` | Now |
|---|---|---|---|
| 3 | 0.82M, 1.13M | 4.0M, 3.7M | 11.6M, 10.4M |
| 5 | 0.34M, 0.39M | 1.8M, 1.6M | 2.5M, 4.9M |
| 15 | 57k, 43k | 118k, 96k | 452k, 350k |
| 51 | 2,300, 2,100 | 1,200, 2,200 | 12,700, 21,300 |

Part of that is the new kernel. Before it, dropping the log alone gave 1.8 times the shots at d=15, and 2.0 at d=51.

Measured again by `bench/unlogged_speed.py`, the ratios to the first version were 8.5, 8.4, 5.9 and 5.9, and to sinter 2.0, 3.8, 4.8 and 7.6.
[Performance](../../docs/performance.md#points-without-a-clock) has that run.

## Not done

With `sweep --cluster`, such points still go through the log. A [job](jobs.md) counts them on the cluster's free cores.

## Where free cores go

With equal shares, 11 of one sweep's 56 points saw no error and took 41% of the CPU. Points now get work in proportion to what doubling it would take off their relative error.
Taken plainly, that is infinite for a point without errors, which would then get everything. So the error is taken as 1 / sqrt(n + 4), and such a point is expected to have a quarter of an error. It still gets
a sixth of the best share, so it is never starved. Counts at a stop rule don't change. The gain on a real sweep wasn't measured.

## From Python, and on the same shots

| Choice | Other options | Why |
|---|---|---|
| `collect` writes a workload and runs the program | Bind the sweep | The sweep owns signals, threads and children. This way a seed's counts can't differ from the command line's. |
| A task's circuit is printed with all its digits | `str(circuit)` | Stim prints six, which is another noise. |
| Other rules decode inside the range, and are counted in the first rule's tally | Points that share a key | Each point would stop at its own shot, and a job would have to keep lists of failed shots. |
| sinter's decoders get the counted shots drawn again | A second sampler and second stop rules in Python | The first rule decodes them again too, and must give the sweep's count. |
| `explain` finds a failed shot again from the seed | Jobs save them | It needs no new stored format. It costs the time of counting up to that shot. |

## One dealer for sweeps and jobs

Sweeps had two runners of their own, for counted and for split points, and jobs a dealer with two pools of workers. Each had its own rules for the size of a range, the reference's share and failures.
Now `LocalCount` calls the jobs' dealer in process, and one pool does all leases. That removed 317 lines of the product, where 450 had been the estimate: about 170 were needed again to drive the dealer.

A lease between machines may be lost, and waits for a visit. In process neither is so, and the dealer is told that.

| In process | Otherwise |
|---|---|
| No lease is ever late. | A shot of over 5 s, or a paused sweep, would be dealt again and again. |
| Leases grow with the count, from 2.5 ms to 250. | A point of one second would use four threads, and much would be decoded past `max_errors`. |
| Shares don't age, and runs of splitting don't rest. | With many points, their worth would have no effect. |

A thread no longer keeps to one point, and points share by measured time. 35 points of d=3 to 21 on four busy cores took 4.11 to 4.29 s of CPU, against 4.06 to 4.66, and gave the same counts and failed shots in three pairs.
So did 70 random workloads with gaps, rivals, postselection and estimates, on one to three cores.
