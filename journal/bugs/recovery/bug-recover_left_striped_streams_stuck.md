# `recover` left striped streams and their jobs stuck

**Found** by reading, and then shown on six nodes in two cells, of which one went back to a backup. A striped stream is many logs and one cursor, and `recover` judges each by itself.

| What `recover` left | What followed |
|---|---|
| A substream from before its set was closed | The consumer waited for good, and said nothing. Every later shot was out of reach. |
| An old cursor in the head, and substreams that had discarded more | No consumer could open the stream. |
| Two histories' sets | One's substreams were renamed one by one, and could not be read. |
| A job's old head, and substreams that were done | The joiner waited for good. Only a substream that still ran could start again. |

## Options for a user's stream

| Option | Verdict |
|---|---|
| Cut the stream at the first hole, as an ordinary log is | On paper. It drops later shots that survived. The producer must also know the head's cursor, or it cuts at a hole that was read long ago. |
| Let `recover` do that | On paper. Clients resume before it ends, and it may be interrupted. |
| Skip holes without a word | That was [an earlier bug](bug-a_striped_stream_skips_shots_after_a_fork.md). |
| **The consumer stops at a break, says so, and saves its cursor past it** | Chosen. Nothing is dropped that can be read, and producers need no change. The user opens the stream once more for each break. |

The consumer also closes a substream that holds it up while a later set exists. `recover` makes each stream one chain of whole sets, and the other history a stream of its own.

## Jobs

The rule that a substream starts again was in its generator, so it missed those that were done. It is now in each replica's generator, which compares its node's cursor with the joiner's words. Since [stripes are dealt](../../decisions/dealt-stripes.md), only a substream that is done needs it.

## Limits

- If a hole lies before the cursor, in the last set, the next producer starts at the hole. The consumer's error then names an earlier round to go on from.
- A lost cursor in an endless shot leaves no observables so far, so Python refuses it, as for any stream.

The scripts are those in `tests/bugs/fixed` that use `striped_lab`.

## What failed

The first version saved the cursor past a break as soon as the consumer had found it. A tester's program read up to the hole, confirmed and ended, and its successor jumped 20,000 shots with no error ever thrown. Only a `read` that throws now lets a cursor pass.
