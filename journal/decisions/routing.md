# Routing by reported load

## The problem

A client balanced only its own work, by defects, as if all nodes were equally fast. It learned that a node was full when a stream was 90 ms late, and hedged a late window after
180 to 280 ms. A full disk therefore cost 339 and 477 ms of lag in the simulator, and 471 ms on real nodes. [Delivery](delivery.md) has the design that this replaces. Its race, its
relaying and its pings behind the rounds are kept.

## Load

A node's answer to each ping says how busy its units are, how much waits for them, and how much work it delivers, all over half a second. The last divided by the first is its speed.

| Option | Verdict |
|---|---|
| Each client moves a fixed number of streams from the busiest node | On paper: ten clients move ten times too much. |
| A node names the streams that should leave it | On paper: it would need the others' loads, and to know which replicas have the rounds. |
| The node reports each stream's cost | On paper: the figure starts from nothing after each move, and says nothing of the other node's speed. A large stream would go back and forth. |
| **Each stream moves by chance, in proportion to the gap** | Chosen. The sum is the same for 1, 10 or 400 clients. |

`client/core/balance.test.cc` plays this against nodes that are only a speed. With two of five at half speed and 70% load in all, the busiest goes from over 105% to under 80% within 15 s, in fewer than
80 moves of 400 streams, and then under ten more in a minute.

**Wrong guess:** a gain of 0.06 for each report, worked out for two nodes. A node that returns gets that from each of four others, and went to 88% where 60% was its share. With 0.03 it stays under 70%.

A stream whose node dies picks the better of the others. The plain better of two would give the least loaded of four half of all the streams, since every client sees the same stale loads. So each load gets a
random part, of up to half a node.

## One detector

The client had one rule for silence and another for lag. Both are now one comparison of when answered pings were sent, in the class that nodes use too.

**Wrong guess:** that comparing with the median node would do for both. With three of four silent, the median is silent, and a producer whose replicas had all been replaced asked one of them where the stream was. A silent node is
compared with the quickest. The same test then failed when idle links weren't pinged at all, so they are pinged ten times a second.

**Wrong guess:** that one adaptive timeout would do for both. A link whose delay creeps up teaches it each step, up to 30 ms, and a machine ten times slower kept its streams: 316 ms of lag. Only silences are waited out.

## Late windows

The timeout is 50 ms and twice the stream's usual wait. A consumer whose producer is on the same loop asks it how far the stream is saved, every 20 ms, so a round's path does no more work. Hedges come from a budget,
and don't go to a node that reports a queue, which replaces counting late streams.

A stuck disk is a special case: the node goes on decoding from memory, looks well, and runs dry only when the writer stops feeding it after 200 ms. It now says so after 100 ms, and its streams leave while it still has their rounds.

## Result

`sim_test --gtest_filter='*Lag*'`: five simulated machines, a third busy. The worst lag in ms with one machine harmed, with two, and after their return. One seed.

| Fault | Before | Now |
|---|---|---|
| None | | 26, 26, 26 |
| Killed, powered off, paused, or cut off either way | under 75 | at most 44, 49, 49 |
| Full disk | 339, 477 | 37, 50, 30 |
| Half as fast | | 36, 37, 38 |
| Ten times slower | | 59, 46, 38 |

With two of five simulated machines at half speed, 68% load in all, four clients and four streams eight times as busy as the other forty, the slow two decode 22 to 32% of the rounds after 12 s, over twelve seeds.
Their speed is 25%, and equal shares are 40%. The worst lag is 41 to 73 ms. So with few streams the balance is rough: at 32%, one slow machine is full, and lag stays low only through hedges or borrowed units.

## A storm on separate machines

The simulator's nodes have time to spare, so it missed this. On 25 machines, a job of 11M rounds/s fell further behind each second while a third of the cores idled. Cells with equal bytes used 1.4 to 4 cores a node for decoding, and the
busy ones had opened 400 decoders a second on each node.

A node whose loop is 70% busy is often 8 ms later than its peers, and so suspect. Leaving a suspect node came from no budget, so all its streams left, each decoding a window or two again on the next node. That one then became suspect.

Now only an absent node is left for free. The budget's burst went from half of the streams to all, so that a real failure still finds room in it. The same job, 2,000 streams for 60 s, with a machine killed halfway, one run each:

| | Decoders opened on a node | Refused | Streams with a p99 over 50 ms | p99 lag in a typical second | Servers, ns a defect |
|---|---|---|---|---|---|
| Free moves | 460 to 15,700 | 16.7M rounds | 1,604 | 5 s | 121 |
| Moves from the budget | 570 to 1,700 | 0 | 1,232 | 0.2 s | 91 |

The simulated lags under faults didn't change. The price is that a client whose budget has gone on false alarms leaves a silent node only as the budget refills, or after the 1 s that makes it absent.
Suspicion is still too quick for these machines, and moving only after it has lasted is the next thing to try.

## The client's rules in full

They are in [the internals](../../docs/internals/client.md).
