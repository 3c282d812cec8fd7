# Under Slurm, two failed machines of seven stalled the job

**Found by:** a model that wrote none of the code, testing the clients and connectors.

**How it showed, and why:** The script set `replicas = 3` past five machines, while its page promised any minority.

**Fix:** It sets no `replicas`. The page says what adding it costs.

**Test:** `test_slurm_gives_every_machine_every_stream`. It fails with the script of 0.2.0.

**Cost:** Past five machines, each takes in the whole load.
