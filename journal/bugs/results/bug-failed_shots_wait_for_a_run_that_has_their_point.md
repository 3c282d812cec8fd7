# Some failed shots couldn't be found again

**Found by** the author of an earlier fix, who listed it as left over. After a kill or a full disk, the next run gave up on them in three cases.

| Case | Cause | Fix |
|---|---|---|
| Its workload lacked their point | The debt went with the run's streams. | The tallies keep it until a run has the point. |
| A shot had been sealed | A shot's noise goes by its round, which its number then doesn't give. | The cursor and the debt have the spans between seals. |
| A shot had over 4 million defects and rounds | The search held a shot on every core. | It takes fewer cores. Such shots are owed one by one, which needs no search. |

**What remained.** A cursor has 4 KiB, so it holds only the latest few dozen spans. [Such streams are no longer sealed](bug-no_seal_moves_the_shots_whose_failures_are_saved.md). A shot of over 2³¹ defects and rounds isn't searched. The run then says how many it lacks.

**Tests.** The last two of `test_failed_shots.py`, and `KilledRun.FailedShotsAreFoundAgainAcrossSealsByTheNextRunWithTheirPoint`.

**Cost.** With `--save_failures`, one comparison for each batch that ends a shot. Each run warns of a debt until it is paid.
