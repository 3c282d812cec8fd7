# The generator and the sweep's client

**Roofline.** Drawing, coding and checking need an estimated 1.2 ns a defect, and the rest of the sweep and its client 2.3. This version took 8.4 and 13 on a Zen 5.

One machine has to run three nodes, the generators and the checkers at 125 to 290 million defects/s. Every 10 ns that the
client spends on a defect is up to three cores taken from the decoder, so the client needed as much care as the servers.

Unless a quiet machine is named, timings are from a 32-core Xeon VM that other jobs kept busy. One binary varied by a factor
of two between runs, so small differences below mean nothing. This is the first version.
[The second](fast-generator.md) has today's random numbers, tables and fingerprints, and their roofline.

## Sampling: Poisson events, not geometric skips

A round at d=51 has 128,000 mechanisms in 76 probability classes, and about 126 of them happen at 0.3%. The plan was to
skip geometrically within each class. Counting showed what is wrong with that: it takes a logarithm for each error and
one more for each class in each round, and at d=15 a round has only about 6 errors to spread those classes over. Per-qubit
noise, where each mechanism is its own class, would lose the whole gain. It was not built.

Instead a mechanism gets a Poisson number of events with mean -ln(1 - 2p) / 2. That number is odd with probability exactly
p, and flips cancel in pairs. A round is then one Poisson count, and each event picks its class and its member on its own.
Both draws use alias tables, so there are no logarithms and no data-dependent branches, whatever the number of classes.
Mechanisms above p = 1/4 are drawn one by one.

The random numbers are xoshiro256++, seeded afresh for each round from a 256-bit key. A 64-bit counter generator is
cheaper, but a night draws over 10^12 numbers, so thousands of rounds would have overlapped another's sequence.

A batch redraws the round before it, whose errors reach into it, and keeps no state. That costs one round in a window, and
it is why any thread can make any batch, why the reference sample and saved failures need no stored rounds, and why a
stalled consumer costs bounded memory.

| ns a defect | d=15, 0.1% | d=51, 0.1% | d=15, 0.5% | d=51, 0.5% | 70 circuits in turn |
|---|---|---|---|---|---|
| Flip bits, list them with a branch-free scalar loop | 12.2 | 8.7 | 9.2 | 8.1 | 9.8 |
| Flip bytes, list them with vectors | 11.7 | 5.4 | 5.3 | 3.2 | 8.7 (AVX2 10.9, portable 12.0) |
| The same, tables shared between noise levels | 11.4 | 7.5 | 4.7 | 5.2 | 6.7 |

- I expected a bitmap to win because it is eight times smaller. Flipping a bit takes several instructions and a byte takes
  one, and a round's bytes fit the first-level cache anyway.
- Sliding along the byte map, instead of moving the next round's flags down after each round, looked worth 9% in a profile.
  Best of twelve, it gave 3.9 against 4.2 ns at d=51 and 0.1%, and 2.9 against 2.7 at 0.5%. It was dropped.

## The benchmark hid the largest cost

With one circuit everything is in cache. In a real run of 400 streams, looking up the corrections' edges took 17% of the
client's time and drawing took 12%, much of it waiting for memory: 90 models meant 90 copies of each table.

But circuits of one size differ only in their probabilities. Numbering the classes in the order they are first met, and
merging probabilities that differ only by rounding (Stim gives both 0.0018000401445217658 and ...654), makes the table of
targets the same bytes at every noise level. The checker got an 8-byte edge record without weights, for the same reason.
Equal tables are kept once, on huge pages. A third of `draw` was still stalled on its prefetch before the huge pages; their
own gain was lost in the noise.

Prefetching the edges two rounds ahead changed nothing at first, because GCC drops calls to a function that only
prefetches. Forced inline, and with the observables in the record, checking went from 12% of the client to 8%.

## Checking: fingerprints, not the rounds

Keeping the sent bytes means decoding them again, and drawing the noise again costs more than that. A syndrome is linear,
so the producer keeps 64 bits a round, the XOR of a hash of each defect, and the consumer XORs the hashes of each edge's
ends. A wrong round passes with a chance of 2^-64. It also shares no code with the nodes' own check.

It can't see a correction that differs by a cycle, so a sample goes to the reference decoder. That took about 35 ms a
segment on the night's mix. At first it had half a core, which is too much of two; it now has 1/128 of a large machine.

A batch of corrections says only what its last segment depended on. Lag counted from that would flatter every earlier
segment, so the checker works out each segment's window itself.

## Batches end where windows do

No correction can be made before a window's last round, so sending sooner buys no lag and only adds messages. Windows under
16,000 defects wait up to 8 ms for more. At a quarter of the night that made 7,800 batches/s of about 3,900 defects, at 5.5
bits a defect before framing.

The last batch carries its own seal. Closing 400 streams after the clock stopped would have put that round trip into the
lag of every slow stream's last window, which in a short run is its p99.

The stop still shows: all 400 streams send their last window at once, about 6 million defects, and those corrections took
up to 107 ms. A slow stream has fewer than 100 windows in a run, so its p99 is its worst window. Staggering the clocks, or
leaving sealed rounds out of the lag, would hide that by changing what is measured. The report gives `lag_after_stop_ms`
instead, and `generator_delay_ms`, whose p99 of about 2 ms says that the tail is not made by the generator.

## Workers set their own alarms

The first pool was Asio's. A futex wake costs the waker about 12 µs on these VMs, and waking a worker for each batch of
corrections was 40% of the client library's one I/O thread. Now each idle worker sleeps until the first task is due, at
least 250 µs from any other's alarm, and a task wakes a worker only if no alarm rings within 500 µs.

## Open: overload feeds itself on a VM

With the heavy night overloading the busy machine, the generator fell seconds behind while cores were idle. A third of the
samples in the client and the nodes were the kernel clearing fresh pages for the growing backlog, and a first touch there
cost 2.4 s a gigabyte on huge pages and 0.5 s on small ones. At a load that is held, those faults are under 0.3% of the
samples. Turning the allocator's huge pages off did not cure it, in runs too noisy to show a small gain. Nodes now
[touch their heap ahead](stragglers.md#where-the-heavy-nights-lag-went); the sweep doesn't.

## Counting no shot twice

The tallies, and the part of them that each open stream gave, are one file that is replaced whole. A cursor's tally is
added only by what it exceeds that part, so collecting after a crash can itself be killed and repeated. A resumed sweep
starts new streams with new noise, rather than taking up the old ones: it loses seconds of shots and needs no old cluster.

## What the tests found

- Stim folds the loop of a 7-round circuit, except for some at d=2. The cached circuits have 9 rounds.
- Delivered rounds over the clocked time read 964,000 a second in a run that ended 30 s behind, since the drain counts. The
  report now also says what was delivered when the clock stopped, and how long the rest took.
- A sweep that is paused for a minute has its shots sealed by the nodes, and would have called the cut windows wrong. The
  checker now accepts a cut window if a seal follows at that very round, and the stream goes on with a new shot. The first
  test of that with real nodes showed that a run also ended when its last rounds were offered, not when they were saved.
