# Under Slurm, two failed machines of seven stalled the job

**Found by:** a model that wrote none of the code, testing the clients and connectors.

**How it showed, and why:** The script set `replicas = 3` past five machines, while its page promised any minority.

**Fix:** It sets no `replicas`. The page says what adding it costs.

**Test:** `test_slurm_gives_every_machine_every_stream`.

**Cost:** Past five machines, each takes in the whole load.

**Left open:** A machine that fails before it serves ends the run: `slurm_outlives_a_machine_that_fails_at_the_start`. Founding
needs every machine, so the script would have to leave it out of the file.
