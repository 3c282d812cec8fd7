# On full links, generators kept taking each other's streams

**Found by:** a model that wrote none of the code, testing under stress. 843e18f doesn't have it.

**How it showed:** A job that needed half of each link fell ever further behind after a power loss on all, with hundreds of takeovers.

**Cause:** A backlog fills the links, and beats wait behind it for longer than the fixed patience of 250 ms. Each takeover discards rounds in flight and copies tails, which keeps
the links full. A holder that missed its peers' beats also called its streams held up, and that outweighed their new rounds.

**Fix:**

- A stream that commits on a voter's replica isn't voted against, unless a shunned machine has held it up for 2 s and the voter's links are prompt.
- A late holder whose links are prompt calls a stream held up only after 2 s, so hand-overs come first.
- The patience is four times the worst recent delay of most peers' beats, if that is over 250 ms. A delay counts up to 2 s, and fades in 8 s. Only beats that came count, so a machine that dies or is cut off doesn't raise it. Bidders' turns grow with it.

**Options.** In the simulator, five machines with 20 streams lose power for 15 s, and then have links of twice the job's need. 20 takeovers are the least.

| Rule | Caught up after 40 s | Takeovers |
|---|---|---|
| As it was | 0 of 3 seeds | 253 to 293 |
| Only the first change | 1 of 4 | 100 to 289 |
| That, with a fixed patience of 1 s | 3 of 4 | 20 to 137 |
| All, with delays that fade in 2 s | 9 of 10 | 34 to 95 |
| In 4 s | 8 of 10 | 26 to 58 |
| In 8 s | 10 of 10 | 24 to 55 |

The first three rows were run before the simulator's bids doubled their timeouts, as real ones do.

**Wrong guesses:** That the first change would do: on a full link a stream commits only every few seconds. And that the median could be of all peers: the silent ones had shown no delay yet, and kept it low.

**Tests:** `JobOnFullLinks.CatchesUpAfterAPowerLossWithNoStormOfTakeovers` and `FiveMachines.LeaveStreamsThatCommitThoughTheirGeneratorSaysThatTheyAreHeldUp`.
`ShortOfRoom.*` allow 25 takeovers and 25% late again. They now have no takeover, where one had 37.

**Cost:** A machine that falls silent within seconds of a time when most links were slow keeps its streams for up to 8 s. In a cluster of three, one machine's cut or pause is such a time.
