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

- [`$SEAMGRID_CLUSTER` overrode `--cluster`](../bugs/membership/bug-a_command_acts_on_the_cluster_that_its_flag_names.md).
- [`no_quorum` came with no `problem`](../bugs/membership/bug-a_cluster_that_is_given_credentials_says_why_it_waits.md).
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
- The catalog's page bounded every racing transaction, but [streams without sizes](../bugs/limits/bug-a_stream_without_sizes_takes_room.md) aren't bounded.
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

## Followed as a new user, for 0.3.0

A model that wrote neither the program nor the manual typed what the pages said at 30f6aef1, before it read any source. It used a wheel of 0.3.0 in a fresh environment, and a checkout for C++.
The machine was busy, so nothing was timed.

| Followed | Result |
|---|---|
| `scripts/setup`, the wheel, and the four tutorials, the one on 10⁻¹² at distances 3 to 9 for 10⁻⁵ | All ran. The seam's threshold came out at 0.1463 (0.1423 to 0.1507), and with more shots at 0.1432, against the page's 0.1422. |
| The examples on files, Python, sinter, `collect`, devices and soft input; every `job` command, `analyze` and `explain` | All ran. `collect`'s need a cluster and PyMatching, which its page didn't say. |
| `cmake --install`, `examples/device` and the C++ client's example, on three nodes | They ran, once the client's had `std::chrono_literals`, which the page left out. |
| Three nodes with TLS on loopback, upgraded in turn from 843e18f under a job; then `add`, `drain`, `replace` and `remove` under another | Both jobs counted what a local sweep of their seed did: 558 and 280 errors. `ensemble` was refused in mid-upgrade. |
| Users, limits, revocation, new credentials, and racks for a running cluster without `replicas` | As the page says. |
| A cold backup and its restore; `recover` after two of three disks were wiped | The stream, its consumer's tally and both jobs were there. |
| Splitting as a sweep and as a job, with one seed | The same estimates. |
| About 80 mistakes and odd inputs: keys, types, widths, missing files, a colour code, and odd characters in names | None crashed the program. A workload with a byte-order mark and CRLF counted the same as a clean one. |

Four messages misled, and were mended with tests:

- `seed` below `[[streams]]`, where appending puts it, was "not a known key". The cluster file shares that code.
- `rounds_per_shot = "3d"`, for a file with no distance, was told to be such as "3d".
- `estimate` without a stop rule named a temporary file, and advised three keywords that it doesn't take.
- `analyze` of a directory without results gave only an errno.

A circuit that isn't graph-like raises a plain `ValueError` from `Decoder`, where the page promised `seamgrid.Error`. The page was changed, since `circuits.py` doesn't load the compiled module. [The code was mended later](../bugs/decoding/bug-a_refused_circuit_raises_our_error.md).
Still terse: an error model given as `circuit` gets Stim's "Gate not found", and `Decoder("x.stim")` reads the name as a model's text.

About 25 figures were compared with the journal, or between the README and the tables:

| Figure | What was wrong |
|---|---|
| Splitting's 26 points | The page had the run in which all overlapped, and not the later one in which 25 did. It now has both. |
| 30.8M rounds/s on 25 machines | It was given the other run's 300 s and times of faults, but lasted 150 s. |
| A soft device's 127 µs | It seemed to be the EPYC's, but is the Xeon's. |
| Drawing exclusive channels | The page said up to 1.5 times, and the run 1.4. |
| The README's 69 times PyMatching's speed | It is 0.2.0's. The manual's run has 50. |
| The README's third of the cores idle, and "five or six times" for detectors with over 14 neighbours | A search of the journal found no run. |

The systemd unit and `examples/slurm.sh` were only read against `--help`. Not tried: `scripts/demo`, `pip install .`, building the wheel, a user without root, the wheel's own etcd, `replicas`,
the status page and metrics, the rare cases of recovery, and upgrades from earlier than 843e18f. The pages on the rules, the models and the internals weren't read.
