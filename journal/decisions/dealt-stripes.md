# Dealing a job's stripes

**Problem.** With stripes in turn, d=51 kept up with a round a microsecond on 25 machines, but its p99 lag was 300 to 1,400 ms. At 0.5% noise only half of the cores were busy.
About half of those machines lose 1 to 4 cores to their hosts at any time, in waits of 5 to 45 ms. A round counts only after all earlier ones. So the stream had the pace of its slowest machine and the stalls of all of them, and each machine that was added made the tail worse.

**The limit** is one stripe's way on a machine that is well: about 8 ms to be saved, one window's 3 to 11 ms, and 2 ms of mail. That is 13 to 21 ms, if the stripe's windows all find a unit at once.

## Options

| Option | Verdict |
|---|---|
| More substreams | From 13 to 25 at 0.3%, median and p99 went from 64 and 440 ms to 36 and 301. At 0.5%, 19 to 50 went from 790 and 1,409 to 98 and 627. It evens out the work, but every stall still counts. |
| Move substreams off slow machines sooner | On paper. A hand-over takes longer than the stalls do. |
| Have another replica decode a late stripe | Clients do that already, after 50 ms. It doesn't help if the generator's own machine has stalled, and the acknowledgement alone had a p99 of 62 to 79 ms. |
| Send every stripe twice | On paper. It doubles the work, and 0.5% hasn't the cores. |
| **The joiner deals each stripe, and a late one again** | Chosen. Work goes to whoever is free, and one rule covers stalls, deaths and cut links. |

The price is that a job now acts as a device that keeps its rounds until their corrections come. A dead generator's unread stripes are drawn and sent again, and not read back from its log.
Keeping them until the head's cursor has passed would deadlock under a full quota, since later stripes could fill every substream. Each copy that counts is still saved on a majority before it is judged.

It replaced the outbox, the inbox, the asks, the reading again, and the ends that translated rounds. But a substream's rounds no longer rise, so it can't use the one stream runner, and has a runner of its own. The product grew by about 340 lines.

## On 25 machines

One endless d=51 stream at a round a microsecond, as median and p99 in ms. These are single runs of 12 to 30 s. The first column is from Zen 4 machines, and the others from Zen 5, so it overstates the gain.

| Bulk noise | In turn | Dealt | Dealt, with four segments to a stripe |
|---|---|---|---|
| 0.1% | 16, 301 | 17, 47 | |
| 0.3% | 64, 440 | 25, 113 | 17, 42; through a power loss and a return, 16, 47 |
| 0.5% | 790, 1,409 | 57, 207; 75, 176 | 55, 1,004 |

Four segments took 6% more CPU time at 0.3%, and 10% at 0.5%. Their five windows fit a machine's seven units at once, where nine took two turns. So fast streams have four. From 1 to 18% of the stripes were sent again.

## What failed

- **The dealer was itself a serial limit.** At 0.3% and 1.5 million rounds a second, the stream fell 12 s behind with 2.5 of 8 cores busy, and the head moved 21 times. Under a backlog, each message made the dealer go through every order for every late stripe and every machine.
  By reading, that held up the generator's loop until the others took it for stalled. It now keeps orders by machine, and stops at the first late stripe that finds no room. A machine also gets less than half as much of a backlog.
  Five overloaded local nodes showed it too, with 25 substreams: 2 s of clock ended 20 s behind, with 17 joiners. With these changes it ended 4.9 s behind, with one, in one run each.
- **The first quarter second** had lags of 75 to 180 ms, the worst of two runs in four. At 0.5% with narrow stripes, the backlog that it left lasted 2 s, which is that run's p99. Substreams now rehearse before the clock starts.
- **Counting a machine's stripes,** and multiplying its delay by that, tied all machines as soon as each had one. The first then got several in a row: in a model of steady machines, 3% were sent again for nothing. It now weighs how long they overlap.

## Tuning, in a model

`stripe_dealer.test.cc` has machines that take 18 ms for a stripe, and are a third busy. Every second one stalls eight times a second, for 20 ms on average. Each row changes one setting of the first. The figures are p99s in ms.

| Setting | 5 machines | 10 | 20 |
|---|---|---|---|
| Overlap weighs 1, a delay sinks in 0.2 s and is forgotten in 2 s, orders go 15 ms ahead | 68 | 52 | 35 |
| Overlap weighs 0.5 | 54 | 49 | 34 |
| It sinks in 1 s | 61 | 49 | 33 |
| It is forgotten in 10 s | 65 | 45 | 22 |
| Orders go 5 ms ahead | 53 | 50 | 33 |
| A stripe is late at 1.1 times the median, not 1.3 | 67 | 55 | 34 |
| As chosen | 43 | 37 | 22 |

I had expected the second copies to matter most. Keeping away from machines that stall matters more: a second copy of an 18 ms stripe comes at about 45 ms at best.

## Why cores stayed idle

Streams fell seconds behind with 4.8 to 5.1 of 8 cores busy. The suspects were a generator's thread, the joiner, second copies, the pool's rules for a user past their share, and too little in flight.
Local nodes couldn't tell, having neither the cores nor the slow network. So a build timed each stripe's stages on five Zen 5 machines, 3 ms apart, and changed its settings every 3 s by the wall clock. One overloaded job then compared eight settings on the same hosts.

The figures are thousands of rounds a second, each a mean of 2 to 6 single seconds. The hosts took 0.1 to 0.5 cores from each machine. The second job at 0.3% kept substreams on late machines throughout.

| Setting | 0.3% | 0.3%, a second job | 0.1% | Idle cores |
|---|---|---|---|---|
| As it was: 5 stripes to a machine at 0.3%, and 13 at 0.1% | 575 | 581 | 1,490 | 1.4 to 1.5 |
| Twice as many | 726 | 588 | 1,711 | 0.9 to 1.2 |
| Four times as many | 689 | | 1,765 | 0.7 to 0.9 |
| Twice, and fewer second copies | 639 | | 1,652 | 1.1 to 1.2 |
| Twice, and decoding never moves | | 634 | | 1.2 |
| Twice, no borrowing and no bulk work. In the second job, decoding never moves. | 671 | 699 | 1,713 | 0.6 to 1.1 |
| That, and no grids | 706 | 701 | 1,688 | 0.5 to 1.1 |
| That with grids, and four times the reading ahead | 689 | 687 | 1,616 | 0.5 to 1.3 |
| That with the usual reading ahead, and no retries | 721 | 728 | 1,702 | 0.5 to 1.1 |

**Too few stripes were in flight.** On a full machine a stripe took 52 ms: 4 to be drawn, 25 to be saved, 13 more to be decoded, and most of the rest in the mail. Five at a time on five machines make 577,000 rounds a second, which is what it did.
The bound had been lowered to spare the dealer, [above](#what-failed). It is now twice that. By itself that gave 26%, 1% and 15% in the three jobs. All rows with it gave about 20%, 16% and 13% in the mean.
The price is that under a backlog saving takes 37 ms and not 25, which other streams probably feel too.

**The rest is mostly the machines.** The mean of busy cores counts those whose hosts take 2 or 3, and the others have 6 to 7 busy. The virtual network takes 1.5 of them, and threads wait for a core beside half of one that is idle.
So five such machines can do about 0.7 million rounds a second at 0.3%, and 1.7 million at 0.1%. The sizes of `sweep --check` load them to 60% of that, and ten machines at 0.3% to over 70%.

**Wrong guesses.** I expected bulk work to be the limit. Nor was it one thread, since the busiest of a node or generator ran for 0.36 of a core. Second copies were about 1% of a backlog, so there was no collapse.

### Two changes that showed no gain

- **Keeping a substream on a late machine.** Placement empties one even when the rest can't carry the stream. One that lost 2.3 cores to its host ran 0.2 cores of decoding, while the stream fell 10 s behind.
- **Borrowing no units for a substream.** A window took 21 ms abroad and 8 at home, and all later ones wait for it. At 0.1% and a round a microsecond, 4% of the windows went.

These are runs of 15 s, in turn, as the lag's median and p99 in ms. All kept up.

| Machines, noise and rounds a second | As it was | Substreams stay | That, with no borrowing, bulk work or moves of decoding | Both changes, and twice the stripes |
|---|---|---|---|---|
| 5, 0.1%, 1M | 28, 72; 23, 99 | 25, 78; 24, 71 | 19, 60; 18, 39 | |
| 5 others, 0.1%, 1M | 24, 66; 21, 66 | | | 21, 63; and 50, 154 while the hosts took twice as much |
| 5, 0.3%, 0.6M | 75, 234; 59, 180 | | | 43, 194; 59, 247 |
| 10, 0.3%, 1M | 91, 190 | | | 85, 338; 63, 212 |

The first row promised a gain, and the others didn't repeat it. So both changes are only in `experiments/substreams-stay.patch`, and **the lag is no better than it was.** Nobody has measured whether keeping the substream raises a backlog's pace beside a bad host.
The last column also sent more stripes again: 9% against 5 or 6% at 0.6M, where no substream had moved. So a second copy needs the same room as before. That rule was tried only in the model, where it took one overload's copies from 2.7% back to 1.4%. `experiments/stripe-stages.patch` has the trace.

## Refusals

The dealer sends a machine about 4 MB at most, so no node's bound was ever reached, and an overloaded job showed a backlog but no refusal. It now counts a stripe as refused if that waited while the backlog was past its substreams' bounds together. Nothing else changes, since a job draws its rounds only when they can go.
Sending until the nodes refuse would be closer to an unstriped stream, but would tie seconds of stripes to a machine that may then stall.

Three local nodes of one unit got 2 million rounds in 4 s, about six times what they can do. Striped, 1.98 million were refused, and unstriped 1.74. Over 8 s, the nodes' memory was flat, and so was that of two generators, while the third grew from 124 to 171 MB.

## Not done

- A stall of the joiner's machine still delays every round. Only placement keeps it on a steady one.
- Generators still link to all others while a striped job runs. At 80 machines that is 79 idle links each, with a ping a second, which I left.
- A user's own striped stream still goes in turn.
