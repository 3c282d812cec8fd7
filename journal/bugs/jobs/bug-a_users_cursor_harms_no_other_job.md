# A job trusted what its owner wrote into its streams

**Found by:** a model that wrote none of the code, reading it.

**How it showed, and why:** A user can open her job's streams. Then:

| What she saves | What followed |
|---|---|
| A state that only starts like a finished stream's | The nodes called it done, and the lead waited for ever for the rest of it. |
| A time that is no number | The lead's report looped over 2^63 samples. |
| A position in no shot of the plan, or shots of another length | Generators, which all users share, drew noise for rounds that don't exist. |

**Fix:** A node parses the whole cursor or takes it for none. Figures and tallies are checked where they are read, and positions against the
plan. Each now fails her run, with its cause.

**Test:** `StreamFigures.ThoseThatNoGeneratorCouldHaveSavedAreRefused`, `NextGenerator.FailsAStreamWhoseCursorIsAtNoPlaceOfItsShots` and
`NextGenerator.FailsAStreamThatHasShotsOfAnotherLength`. None was shown on a real cluster.

**Cost:** None known.

She could still give her own job counts that were plausible and false. So a user's certificate no longer opens a job's streams: `test_a_user_cannot_save_a_cursor_of_her_job`.
The administrator's does, as does anyone in a cluster without credentials.
