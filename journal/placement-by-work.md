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
| **A node gives one copy to a stand-in** | One move. That node's generator then gets the stream by the usual rule, and decoding follows. |

A node can't see a stand-in's load, but the catalog says what that should be. So it sheds only if it decodes 1.3 times that, and nothing moves when all are overloaded alike.
A lost rack, which leaves four for five, moves nothing either. In the simulator, a cell that lost two of five went from five streams on each survivor to four, with three hand-overs and no late correction.

## Not done

- A stream that was shed doesn't come back, so its nodes keep a few more links until the job ends.
- Sweeps' and clients' streams have no expected work, and are placed by count and reported load.
- None of this has run on more than five separate machines.

## Shedding that stopped short

`TwoCells.OneThatHasLostTwoMachinesShedsStreams` left one machine with five streams, where four is even, on four seeds of eight.

| Cause | Cure | Seeds that fail |
|---|---|---|
| A cell's nodes shed at once, and chose the same spare | Among equals, each prefers another | 1 of 8 |
| A stream was decoded away from its generator, so the wrong node shed | It comes back whenever that is no worse | 1 of 16, with both |

Seed 15 still fails, and wasn't traced. Shedding counts what a node decodes, yet only a hand-over relieves it. Counting what it generates would need the node to know its generator's connections.
