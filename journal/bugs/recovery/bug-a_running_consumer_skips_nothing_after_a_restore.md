# A consumer that stayed open through a restore skipped new rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** It had read 200 shots, of which the restore kept 100. A new producer wrote 200 more. The consumer got only the
last 100, and its next cursor discarded the others.

**Cause:** Subscriptions and cursors named rounds by number alone.

**Fix:** Corrections carry a committed mark, and the consumer repeats it in `Subscribe`, `SaveCursor` and its idle check. A
replica whose log doesn't go on from it decodes nothing and saves nothing for that consumer. A majority that denies one and the
same mark proves the loss, and the consumer gets an error.

**Test:** `RestoredConsumer.*`, `Restore.AConsumerThatReadFromTheFastestReplicaIsToldOfNoLoss`,
`test_a_consumer_that_read_what_a_restore_took_skips_no_new_round`.

**Cost:** About 15 bytes and one look-up for each message of corrections; not measured. A cursor is saved only by replicas that
have the rounds it follows, so with one replica down it waits for a lagging one's repair. It takes new clients and new nodes.

**What was tried first:** Comparing the saved cursor with the consumer's. That passes the first script, but misses a consumer that
has read and not confirmed.
