# A worker's small call was refused after it was taken

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** A worker's `end_shot` of 5,000 rounds on a full stream raised `TimeoutError`, with its rounds taken. The call's first batch was endless and its last had the shot's length, so they weren't joined, and the nodes admitted only the first. A program's long last block did the same.

**Fix:** They are joined, with the length, which a shot may declare early.

**Test:** `test_a_call_that_fits_a_batch_is_saved_whole_or_moves_nothing`, seen failing for both without the fix. Its first draft had 8,200 rounds and passed without it, so its last batch was made short.

**Cost:** None known.

## A call that fits no batch

c689fd7a promised that, and tested it with one call of 150,000 shots of 48 rounds, under a limit of 2 MiB, by a worker that was its own reader. [The earlier fix](bug-a_workers_refused_call_is_saved_once.md) weakened that promise and that test. It can't be restored beside these two:

1. A worker's call that returns is saved.
2. A call that raises `BacklogFull` has left nothing in the stream, so that any producer may repeat it.

That call is larger than the stream may hold. So it is saved only once its first rounds have been stored, read and confirmed. Its caller is the only reader, so the call must end in between, with a part stored. Returning breaks 1, and `BacklogFull` breaks 2.
c689fd7a broke 2: `position` said 0 while the stream held the first part, which the next producer stored again.

| Option | Verdict |
|---|---|
| Refuse it before taking anything | True, but there is never room, so the loop that repeats it never ends. |
| Raise `BacklogFull`, and know the repeat by its hash | The old bug, for any other producer. |
| Save that hash in the stream | A new call with equal bits, as quiet shots have, passes for the repeat and loses shots. A caller that doesn't repeat has still stored a part. |
| Let the nodes admit a call of any size whole | Keeps both. But it needs entries that commit together, in a new protocol and format, and lets one call pass a user's limit by any amount. |

The last was [built after all](../clients/bug-a_workers_large_call_can_be_repeated.md), within a limit.
