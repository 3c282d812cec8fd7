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
