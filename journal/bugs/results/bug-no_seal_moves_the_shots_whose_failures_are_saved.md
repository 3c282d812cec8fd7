# Many seals hid a stream's failed shots

**Found by** the author of [an earlier fix](bug-failed_shots_wait_for_a_run_that_has_their_point.md), who listed it as left over.

**How it showed.** By reading. If a stream is sealed over 58 times after the last save, as on a full disk, the next run counts its errors, but can't draw their shots again.

**Cause.** Noise goes by the round, so each seal moves all later shots. A cursor of 4 KiB can't list any number of seals.

**Fix.** With `--save_failures`, batches are `resumable`, as they are with `max_shots` and in jobs. The nodes seal none, and a stream goes on in mid-shot.

| Other option | Why not |
|---|---|
| Pack the spans more tightly | It only raises the number. |
| Hold the cursor back until the spans are saved | A full disk would stop the streams, or cost counted shots. |
| Let noise go by the shot | It changes what every seed draws. |

**Test.** `test_no_seal_moves_the_shots_whose_failures_are_saved`.

**Cost.** If such a sweep is killed, each stream's last window stays undecoded until the stream is deleted. It was never counted.

## Seals under a lowered limit

A sweep still seals a shot itself if its user's limit is lowered so far, in mid-run, that the shot can't fit. The cursor's spans cover 58 of those, or 21 with gaps.
`tests/bugs/fixed/failed_shots_are_found_after_many_seals_under_a_lowered_limit.py` lowers and raises the limit 62 times while the results can't be saved. 0.4.0 then had 1 failed shot of the 8 that were wanted.

**Fix.** An invariant: a stream never has more seals past its last saved count than a cursor can place. After 20 it waits, with a warning, until the results are saved. So a full disk stops only a stream that also keeps outgrowing its limit.

| Other option | Why not |
|---|---|
| Never seal, and fail the stream | A limit that is lowered for a moment would end a night's run. |
| Let noise go by the shot after a seal | The numbers of the sealed shots would still have to be listed. |

A first script had 4,000 dense checks a round, and a second had shots of 1.8 MB. Neither was ever sealed: a shot must pass both its stream's reserve and twice the limit.

**Test.** That script, and `Run.SealsNoMoreShotsThanACursorCanPlaceUntilTheResultsAreStored`.

## 0.3.0's cursors

No fix is possible for them. They give how many rounds were sealed off before their first failed shot, but not where. A seal just before the last save and one just after it leave the same numbers there, with other shots in between.
To guess would save shots that were never counted. The run says how many it lacks, and its counts are right.

So the script `failed_shots_are_found_across_a_seal_of_the_fourth_release` is retired. It needed a sweep of 0.3.0 that was sealed and then couldn't save, which no later release can prevent or mend.
