# A job called right corrections wrong

**Found by:** a model that wrote none of the code, testing a record of clients' requests.

**How it showed, and why:** A stream's two ends are won apart. A generator with only the consumer judged corrections of another's
rounds, and saved them as wrong. One that had let go also judged what it had already read, against a ledger that it had emptied.
Reading the code showed a third way: a cursor past the end that the producer had found was saved as the stream's failure.

**Fix:** A correction waits until this generator's own producer has had its rounds acknowledged. After 5 s, or with a cursor past
the end, the generator lets go and saves nothing. An abandoned reader accepts nothing.

**Test:** `NextGenerator.JudgesNoRoundsOfTheOneThatHasTheProducer` and `SavesNoFailureIfAnotherHasComeAndGoneBetweenItsBids`.

**Cost:** A few atomic operations for each batch of corrections in a generator, and a wait if one overtakes its acknowledgement.
Not measured.

## On saturated cores

In [earlier runs of the fault check](../../measurements/fault-check.md), this script and the two `a_job_catches_up_after_*` failed on three saturated cores, and passed on more. No run had two releases under one load.

**It didn't repeat.** c689fd7a and fcde703c took three turns with the unchanged scripts, on two cores that eight busy loops shared. All 18 runs passed.

| Script, seconds | c689fd7a | fcde703c |
|---|---|---|
| `a_power_loss_fails_no_job` | 185, 181, 181 | 193, 175, 184 |
| `a_job_catches_up_after_a_power_loss` | 65, 62, 66 | 68, 67, 69 |
| `a_job_catches_up_after_faults_of_a_minority` | 137, 108, 118 | 134, 121, 113 |

The load was lower than when they failed, so it remains the guess. Nothing was changed.
