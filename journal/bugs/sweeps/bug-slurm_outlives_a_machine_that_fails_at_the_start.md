# Under Slurm, the first machine, or any that failed at the start, ended the run

**Found by:** a model that wrote none of the code, testing the clients and connectors. The manual admitted the first machine.

**How it showed, and why:** A new cluster waits for all its machines, so the script gave up after five minutes. Only the script fetched results, and it ran on the first machine.
Without `--no-kill`, which it didn't ask for, Slurm ends the allocation for any machine. One failed fetch ended it too.

**Fix:** The script founds another cluster without the machines that are missing, if they are a minority. It writes a sign of life, and the other machines take over in turn when that
stops. Where nothing can go on, it has Slurm queue the job again, and it can now run twice under one id.

**Wrong guess:** That nodes which wait for the founding are `no_quorum`, and a missing one `unreachable`. They are `failing`, and it may be `stopped`. The first version left out all or none.

**Test:** `tests/job/test_slurm.py`, under stand-ins. Its four cases of faults and restarts fail with the script from before the fix. It also ran once each under Slurm 22.05, on five machines that were namespaces of one: with no fault, and with the power cut on the first
machine in mid-job, on the first at the start, on another at the start, and on two others in mid-job. Each gave all 800 shots.

**Cost:** A machine that fails at the start costs two minutes. If the first one fails, Slurm lists the job as cancelled.
