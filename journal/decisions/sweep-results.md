# A sweep's numbers, and keeping them

The first release printed wrong rates with tight intervals, and lost results when anything happened around a run. Each case below
was reproduced on it.

## The rate per round of several observables

The release took −½ ln(1 − 2P) flips a shot, which holds for one observable. Six copies of a memory got nine times the rate of one.

| Option | Verdict |
|---|---|
| sinter's: k independent, equal observables | Needs no more counts. But a weak observable beside a strong one saturates unseen, and copies that fail together are counted k times. Kept above 256 observables, whose counts don't fit in a cursor. |
| Count each set of observables, and invert the Walsh–Hadamard transform | Exact for any correlation. But it has 2^k counts, and the parity of many observables is lost in noise long before any one saturates. Not built. |
| **Count each observable** | Chosen. |

With h(x) = −ln(1 − x), the shot's rate P, each observable's p_i and its own rate per round q_i, the rate is
1 − exp(−Σh(q_i) / ω), where ω = Σh(p_i) / h(P). Independent observables have ω = 1, and k that always fail together have ω = k.
Both are exact, and so is any mixture at low rates.

**A wrong guess:** that mixtures would be close enough. Two observables under depolarizing flips, with 36% of 2,000 shots failing, had
the truth inside the interval 58 times in 100. Flips cancel only if their sets match, which is rarer there. Flips of one observable
alone are at least 2 − ω of all, so the interval's low end now assumes that only those cancel. The test asks for 88 in 100 on four kinds.
[A later estimate](../bugs/log/bug-the_per_round_value_is_right_for_any_two_observables.md) replaced this one for such mixtures.

## Rounds, and names

A model's rounds are layers of detectors. They differed from the circuit's on 26 of 48 circuits. Coordinates don't settle it, since a
round may have several, so a file's rounds are only ever what the user states.

The release's rows keep their text, and new rows add the rule's version to `decoder`. Relabelling the old rows would have kept the
new ones' name, but sinter refuses one id under two names, and a directory that is never extended would still be joined to new results.

`max_shots` went to whichever stream asked first, so one seed gave different counts. It is now divided beforehand, by the clocks.

## Whether a run is alive

A copy of a running sweep's directory lists that run's streams, and extending the copy deleted them.

| Option | Verdict |
|---|---|
| Note the directory's inode and host | Says that it is a copy, but not whether the run lives. |
| Watch whether the streams advance | A slow clock or Ctrl-Z looks dead. |
| A stream with a lease | A killed run looks alive until the lease ends, so the next run can't free its streams. It takes one of the user's streams too. |
| **A name on the client's connections, which nodes list in their status** | Chosen. A kill shows at once, and a pause doesn't. Older nodes ignore the field. |

That alone took a run that no node could reach for dead, so the first option was added to it: only the directory that the run had locked may
clear up after it. A copy of a killed run now leaves its streams, and says so. That costs disk, where the other mistake cost a night.

## The order of writing

Failed shots, then tallies, then `stats.csv`, and only then are streams deleted. A cursor holds its stream's tally and the places of
its last 84 failed shots, so the next run can draw those again. A failed shot is lost only if a killed stream had more than that
since the last save, or the next workload lacks its point.

Failed shots are appended, with their length in the tallies, since rewriting a thousand shots of d=51 would take a gigabyte each time.
`stats.csv` is replaced, unless another program has it open: a running `sinter collect` would go on writing to the replaced file.

## The time left

It was the slowest point's time at its present speed. Streams without a clock share the cluster, so the last one speeds up as
others end, and the estimate was up to eight times too long. Their work is now summed, in defects and rounds. That is too short if
one stream can't use the whole cluster. On four cores, seven small points and one of 6.7 times their shots were estimated at 27 s
after 9 s, and took 30.
