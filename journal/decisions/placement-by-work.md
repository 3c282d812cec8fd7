# Placing a job's streams by their work

## The problem

Streams were placed by count. In the second target one takes a core, and ten thousand others a few thousandths each. At 28M rounds/s on 25 machines, units ranged from 0.4 to 2.9 cores.
The bound is equal work for each fit machine, to within the largest stream.

## Between cells

`submit` gives each stream an expected work, from its rate and its model's defects. In `RackLoad.WorkIsEvenHoweverStreamsDiffer`, 80 machines in eight racks have lost one, and get 10,000 streams.
55 take 1 to 2 cores each, and the rest 5 to 56 thousandths. The works are made up, and each figure is one run.

| Placement | Cores for each machine, least and most loaded cell | The fullest machine's copies over the mean |
|---|---|---|
| By count | 2.47 to 5.34 | 1.05 |
| By work, in any order | 3.32 to 3.53 | 1.40 |
| **By work, largest first** | 3.35 to 3.36 | 1.05 |

The lead sorts only by powers of two, and then by the model's size, since large models should start loading first.

## Inside a cell

Generators had a formula of their own, for generating alone. Now that [decoding follows the generator](busy-hosts.md), they use the same figure as the catalog.

| A machine's speed from | Verdict |
|---|---|
| Its cores | On paper: it misses slow cores, and a host that takes a third. |
| Its lateness | Kept for overload, but it learns only by being late. |
| **The work that its units deliver, over the time that they are busy** | Nodes report both already. It also corrects the formula: a machine with dear streams seems slow. |

It is a mean over 8 s, and counts only once it is 30% from the median machine's, so like machines move nothing. Where two of five simulated machines became half as fast, five of 30 streams moved, and none was late.

## A cell that is short

| Option | Verdict |
|---|---|
| Wait for `replace_after_s` | That is minutes, and a slow machine is never replaced. |
| The lead moves whole streams | On paper: five moves for each, and one more duty for the lead. |
| **One copy goes to a stand-in** | One move. That node's generator then gets the stream by the usual rule, and decoding follows. |

At first the node decided that. It can't see a stand-in's load, but the catalog says what that should be. So it sheds only if it decodes 1.3 times that, and nothing moves when all are overloaded alike.
A lost rack, which leaves four for five, moves nothing either. In the simulator, a cell that lost two of five went from five streams on each survivor to four, with three hand-overs and no late correction.

## Shedding that stopped short

`TwoCells.OneThatHasLostTwoMachinesShedsStreams` left one machine with five streams, where four is even, on four seeds of eight.

| Cause | Cure | Seeds that fail |
|---|---|---|
| A cell's nodes shed at once, and chose the same spare | Among equals, each prefers another | 1 of 8 |
| A stream was decoded away from its generator, so the wrong node shed | It comes back whenever that is no worse | 1 of 16, with both |

**Wrong guess:** that one seed was left. A few commits later seed 15 passed, and 10 of 32 others failed. A node counted what it decoded, yet only a hand-over relieves it.
By reading, it also never shed beside a lost rack of five: it offered only the absent node's copy, for which no rack was free.

## The generator sheds

| Who decides | Verdict |
|---|---|
| The node, told by its generator what that has | On paper: it would still guess the stand-in's load, and take a cell without a rack for a whole one. |
| The lead | On paper: it has every load, but it may be in the rack that is lost. |
| **The generator names a few streams, and a stand-in chooses** | One round trip. The stand-in counts the stream at once, so several that ask don't overfill it. |

`TwoCells` then passed on all of 16 seeds, with three moves within 2 s, where they had taken about 10.
`FiveCells` has the real rule on 25 toy machines in five racks. Its works are made up: 17 streams of 0.5 to 2 cores, and 583 or 3,103 small ones. The figures are the fullest machine's work over the mean.

| | Without shedding | With 6% of slack between cells | With 10%, and only larger streams |
|---|---|---|---|
| 4 s after a rack is lost and two machines stutter | 1.31 | 1.04 to 1.06, by 16 to 29 moves | 1.08, by 9 |
| A rack returns after it was replaced | It gets nothing | 1.12 to 1.18 of all 25, by 20 to 23 moves | |

- **The giver never saw its stand-in.** With racks it gives away its own copy, so the two share no stream and no beats, and its record of the stream is never renewed. It handed the stream to a mate instead.
- **A machine that had just returned drew streams from other cells,** 56 of them, since it was empty. A stand-in now also judges by its cell's mean. By that alone, no large stream fitted.
- **The fullest machine was served last.** After a return it kept 1.44 times its share for 30 s, since machines that were barely above the newcomer took all its turns. Only those above the mean give now: 1.07 after 30 s, with a quarter fewer moves.
- **Stand-ins would have spoilt the median.** By reading, a short cell with many of them would have been shunned as a whole. A machine is compared only with its own cell.
- **It was too eager on real machines.** With the middle column's slack, and machines [shunned for a hiccup](busy-hosts.md#when-cpu-time-is-short), 25 machines shed 546 streams in 300 s, down to a twentieth of a core. Each stand-in adds links.

## Streams that were placed on dead machines

In story 535 a stream opened 0.6 s after two racks were lost, and got three dead replicas, since a node's answer was trusted for 2 s. A shorter trust would only narrow that.
Moving such a stream isn't safe, as nobody can know that its silent majority has no rounds. So a user's request for new streams now voids all answers that say *fit*. That costs an opening one round of questions, which those that come together share.
A machine that dies after it has answered is a failure like any other.

## Not done

- A stream that was shed keeps its stand-in's copy unless its cell becomes busy, so its nodes keep a few more links.
- Sweeps' and clients' streams have no expected work, and are placed by count and reported load.
