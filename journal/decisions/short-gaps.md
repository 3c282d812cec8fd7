# A silent machine's streams are taken after 120 ms

## The problem

After a power loss or a silent cut, a job waited 0.35 s, and up to 1.2 s if two machines went at once. A trace showed that 85% of the first figure was the fixed patience of 250 ms.
The second came from the spare batons, which only the first heir got. If that died too, the second heir began at the saved cursor, up to a second back.

## The options

| Option | Verdict |
|---|---|
| A patience of 50 ms, with beats every 12 ms | Tried earlier: 105 to 149 ms. But that one figure also judges streams that are held up, and a machine that is stopped for 40 ms of every 100 would pass it. Beats would cost four times as much. Not taken. |
| The client's detector, which suspects a node in 15 to 40 ms | It suspects a stuttering machine ten times a second, which is right for a hedge and wrong for a takeover. Waiting until the suspicion has lasted is again a silence of about 100 ms. Not built. |
| **A second, shorter limit, for a machine from which nothing comes at all** | Chosen. It needs no new message, since the voter's own replicas already show a peer's rounds. |

A peer is *silent* after 120 ms without a beat, and without new rounds of any stream that it claims. One whose beats were lately late gets four times that delay, up to the old 250 ms. So a busy host is still shunned and hands its streams over, while a quiet machine's death shows early.
Rounds can prolong a peer's presence, but can't end a silence. Otherwise the first heir's rounds would make the dead machine seem alive, and the other voters would take their votes back.

Votes and closed links are now acted on as they come, and not at the next tick. Both heirs get the batons.

## The gain

The worst lag in the simulator, in ms, with the real stream runner and seed 0.

| One machine of five | Before | Now |
|---|---|---|
| Is killed | 35 | 27 |
| Loses its generator | 34 | 20 |
| Pauses | 277 | 143 |
| Is cut off | 278 | 142 |
| Loses power, with another | 288 | 145 |

The kills show what acting at once gains, and the other rows mostly the shorter limit. [Real machines](../measurements/cheaper-replication-on-five-machines.md) take longer.

## What failed

**Batons to both heirs, always.** A baton has about 1.3 kB. On links of 20 kB/s the second copy delayed the beats, which raised the patience, and `JobOnSlowLinks.StillMovesTheStreamsOfAMachineThatIsCutOff` failed on 8 seeds of 12.
Now the second heir gets none while most beats are late. That test fails on 4 seeds of 40, as it did before these changes.

**No batons at all on full links.** Beats were then so prompt that a machine with a full link passed for a stranded one, and lost a stream: on 1 seed of 24, against none of 40.

**An early tick for each vote.** Ticks also measure stalls, so votes are now acted on without one. I blamed this for `VirtualMachines.SoDoThree`, wrongly. That test's load, while the machines stall, was 0.97 to 1.00 of the most that two may be given, and it passed on 20 seeds of 20.
A bisection found the change: simulated jobs began to run the real stream runner, and the same rounds then kept the units about 2% busier. It failed on 19 seeds of 20, with no change in that rule.
A fifth unit for each machine passed, but no longer tested machines that are nearly full. With four units and 4% less work for each round, it passes on 20 seeds of 20.

**A test that passed by luck.** `worst_lag_in` took a stream for stalled only if it got no correction at all. One that came just after the fault hid a stall of 3 s. It now looks at the second half of the time.

## Many streams at once

On 25 virtual machines a rack's loss still gave gaps of 585 and 682 ms, and lags of 975 and 1,135. The report showed the first correction of an heir's new streams 0.2 s after the death, and the last 0.5 s after.

| Cause | Cure |
|---|---|
| A bid takes three commits, and kept one of 64 threads for that long. So 130 streams were taken in three waves. | A bid waits 2 ms at a time, and then lets the next one start. |
| With 250 streams a baton was made every 250 ms, at a look that came as seldom, and then waited for a beat. All that followed it was judged again, and counted as late. | All batons are made every 50 ms, and sent at once. They leave out the histograms and the timeline, which the heir takes from the saved cursor. |

A brief baton has the worst lag and the late spells since the last cursor but one. The heir counts the late rounds at that lag, and the rest at that or 50 ms. So a death can make the lag seem worse, and never better.

Five virtual Zen 4 machines ran 620 streams at 0.6 of a cell's rates, and two lost power together. These are all the runs, in order.

| Build | Longest gap, ms | Longest lag of a stream that was taken over: median; worst |
|---|---|---|
| Before | 538 | 519; 1,343 |
| Both cures | 275 | 231; 302 |
| Brief batons alone | 370 | 251; 399 |
| Both cures | 330 | 278; 367 |

The first build also lacked some changes to [relief](relief.md), and had busier hosts than the second. **200 ms is missed.** The floor of this design is about 250: a baton's age of up to 50 ms and its last round's lag, 120 of silence, and four commits.

| Not taken | Why |
|---|---|
| Beats and batons every 25 ms, and a silence of 90 | It would just reach 200 on quiet hosts, within a second that is excused anyway. Hosts stall for 15 to 45 ms as it is. |
| Only telling the heir how far corrections had been delivered, and not counting those again | The heir would still have to decode them, ahead of the rounds that are really late. |
| 256 hand-overs at once, from 32 | One run of each showed nothing, since the slowed machine's streams were hardly late in either. |
| A hand-over with no lag at all | The successor's bid fences the giver, and its first batch follows two commits later. Avoiding that means passing the log's epoch itself to another process. On real machines the median stream's longest lag in a run with a hand-over was 33 to 136 ms. |

Five local nodes beside a load of 150 gave medians from 31 ms to 23 s, so they showed nothing. `bench/job_gaps.py` is for a quiet machine.

## What is left

A quiet machine that stalls for over 120 ms now loses its streams, where it took 250. On three local nodes, pauses of 60 ms to 1 s moved 51 streams, against 29 before, with the same p99.
