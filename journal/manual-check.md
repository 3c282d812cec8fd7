# The manual, read against the program

A model that wrote none of the code or the pages read the README, all 30 pages of `docs/` and the changelog at fb55090, and their changes up to b6a30bb.
The machine's load was 30 to 110 on 32 cores, so no speed or lag was measured again.

## Method

| Check | Result |
|---|---|
| 263 links, and the names in code type against the sources | Two workloads that had figures were missing from `bench/workloads`. |
| Both tutorials, the four example workloads, the code in the README and in the pages on files, Python, C++ and gaps, and the first release's Python and C++ examples | All ran as written. `examples/slurm.sh` was only read. |
| The operator's steps, with TLS: several addresses in a network namespace, users, jobs, a cold backup, `add`, `drain`, `remove` and new credentials | Two bugs, below. |
| The wheel, built and run by a user without root or etcd | It served a sweep and a job. |
| Limits of models, batches, workloads and jobs, at or just past the limit | Each refusal named its cause. |
| Timeouts and bounds, by reading the code's constants beside the pages | One bound was described in two ways. Not every figure of the internals was traced. |
| `bench/accuracy.py --pairs` | The same counts. |
| `bench/accuracy.py --fraction 0.25`, `bench/gaps.py`, and five of the twelve points across a seam | They agree within the counting error. The furthest row was 2.9 standard deviations low, and PyMatching's count fell with it. |
| The figures of speed against the journal, and the README's against the tables | None disagreed. The cost of a grid had no method, and the page named no build. |

Several tables have their only record in the manual, beside their method, such as the jobs on 100 machines, one core against PyMatching, and the lag beside a greedy user. Those couldn't be compared with anything.

Of 53 promises that earlier tests had left unjudged, 38 held when tried, many of them in part. One was broken, 3 were only read in the code, and 11 stay unjudged: nine of speed, the soak, and crafted models.

## What was wrong

- [`$SEAMGRID_CLUSTER` overrode `--cluster`](bug-a_command_acts_on_the_cluster_that_its_flag_names.md).
- [`no_quorum` came with no `problem`](bug-a_cluster_that_is_given_credentials_says_why_it_waits.md).
- The pages left out that `user add` needs the authority, that `drain` keeps three machines, that `read` raises `TimeoutError`, that a model without repeating rounds needs both
  a core and a buffer, and that nodes may refuse a new `client.pem` until it is registered. They also said of every upgrade what holds only for a new cluster version.

## The changes since b6a30bb

Another model that wrote none of the code or the pages read every change to the README, the changelog and `docs/`, up to 92d3139.

| Check | Result |
|---|---|
| Each changed sentence beside the code, for weights, erasures, jobs' limits, the writer's window, borrowing, rejections, openings, `analyze` and the machine commands | The constants and conditions agree. What was untrue is below. |
| The sentences on `recover` and returning replicas | Read beside the changes to recovery and rejoining. Not every case was traced, and none was run. |
| Over 400 links and anchors, the journal's too | None is broken. |
| The changelog's figure for erasures | The journal has its run. |
| "Results of 0.2.0 to check", against the titles of over 300 new bug files. About 40 that touch results were read, most in part. | Nine rows were missing. The merged weight and the byte-order mark were seen again on 0.2.0; the others come from reading. |

- The README said that only a job's stream passes `max_errors` in a stall. A sweep's does too.
- The catalog's page bounded every racing transaction, but [streams without sizes](bug-a_stream_without_sizes_takes_room.md) aren't bounded.
- The changelog said that a worker saves its shots however it ends, beside two known issues. Its step for resuming a stream named changed windows, and left out changed weights.

## Shortening it for 0.3.0

At 6f8602dd the manual had 50,952 words, against 843e18f's 44,118. Most of what went was a second copy: of the messages' header, the policy headers, `--help`, the metrics' help, or another page.
Those copies had drifted. The control port's table lacked two requests, and the soak's example was too short to pass. The pages that fix the rules and the models weren't cut.
[Timings of 0.2.0](earlier-figures.md) and [near repeats of other circuits](accuracy-runs.md) came here.

| Check, by the model that edited it | Result |
|---|---|
| Every name in code type against the sources, the commands against `--help`, and the limits against their constants | They agree. Timeouts outside the policy headers weren't traced. |
| The operator's steps with a wheel of an earlier build of 0.3.0: three nodes with TLS, run through a link by a user without root or etcd | They served. With a Python under `/root` they couldn't start, so the steps name the system's. systemd itself wasn't run. |
| PyMatching, points without a clock, idle nodes, gaps and the Python client, timed again on three cores of a busy Xeon | The manual has these runs. |

The default rule was 50 times as fast as PyMatching there, where 0.2.0 was 69 times on an idle Zen 5. The decoder hasn't slowed, at least at d=25 and 0.3%: in turn on 4,000 such shots,
843e18f took 121, 112 and 111 µs a shot, and 6f8602dd 108, 108 and 107.
