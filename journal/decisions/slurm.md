# Reboots under Slurm

## The problem

The tests' stand-in for `srun` never aborted, so they passed. Under Debian's Slurm 22.05.8, on three machines made of namespaces, a machine that lost power and was back before `SlurmdTimeout` did two kinds of harm:

| Machine | What happened in 0.4.0 |
|---|---|
| Any but the first | `srun` aborted its step, and killed the healthy nodes: in 5 reboots of 5 with `ReturnToService=2`, and 5 of 6 with the default. The allocation idled for half an hour, and the workload then started afresh. |
| The first | Slurm ended all nodes and queued the allocation again. The workload started afresh, and its earlier results were moved aside. |

## A step for each machine

An I/O error with any machine aborts a whole step, despite `--no-kill`. So each machine has its own `srun`. The real Slurm now aborts that step alone, and the job ended with all its 1,200 shots.

Each task opens its own log, so that no line passes through `srun`, which ends with the first machine. A machine that returns stays idle.

The stand-in now kills all tasks of a step when one is killed. `test_one_machines_reboot_kills_no_other_node` fails with a script of one step.

## The first machine has no cure in a batch job

When `slurmd` registers without the batch script, the controller logs "missing from batch node" and ends the job. Each of these was tried with a job of `sleep`, and a reboot 15 s after the power loss:

| Try | Result |
|---|---|
| `--no-kill --requeue` | The job is queued again. |
| `--no-kill --no-requeue` | The job ends as `NODE_FAIL`. |
| Shrink the job to the other machines, while the first is away | Refused: "You cannot remove the batch host from a job when resizing". `NumNodes=2` drops the last machine instead. |
| `scontrol update BatchHost=` | Refused: "Update of this parameter is not supported". |
| `salloc --no-kill`, which has no batch script | The allocation goes on. With `examples/slurm.sh` run outside it, the job ended with all its shots. |

So the manual offers `salloc` to those who can leave a command running on a login machine. For `sbatch`, the requeue has to be cheap.

## A requeued allocation keeps its counts

| Option | Verdict |
|---|---|
| Start the nodes on their old journals | Slurm may give other machines, and sites clear `$TMPDIR`. |
| Keep the journals on the shared file system | Every round would wait for it. |
| Fetch once more when Slurm ends the job | The nodes get the same signal at the same time. |
| Append the old rows to the new `stats.csv` | The stop rules wouldn't know of them, estimates have no rows, and a fixed seed would repeat its noise. |
| **`submit --after DIR`** | Chosen. |

The job's plan carries the directory's runs. Its own runs are numbered after them, so they draw new noise, and start from their tallies, as after `job extend`. With one seed, it counts just what a second sweep into that directory counts, and gives the same estimates.
Older nodes would ignore that and repeat the noise, so such a plan needs cluster version 6.

The script fetches counts every half minute, where it took ten minutes, and plots as before. Since starting again now costs little, it gives up on a lost quorum after 10 minutes and not 30.

Under the real Slurm, the first machine lost power with 365 shots fetched. Slurm started the allocation again 130 s after the reboot. `stats.csv` never showed fewer, and ended with 365 shots of run 1 and 2,635 of run 2, for `max_shots = 3000`.

**What remains.** `seconds` start again, as Slurm's own time limit does.

## A sweep that Slurm ends

Slurm signals every process, and kills them 30 s later. A sweep with a clock waited a minute for its own nodes, which had ended, and so wrote no report. It now waits for none once it has been told to stop and most of them have gone: the report came after 3 s.
The report honestly names the streams that couldn't finish, and the exit status is 1. Starting the nodes again would avoid that, but someone has just told them to end.
