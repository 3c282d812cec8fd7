# Checks from outside

These were made by a model that wrote none of the product: first from the manual alone, then as a new user, and only then
with the code open.

## A decoder from the page

The decoder for version 2 of the rules is a test. Its widest run was on 600 drawn models, with 8 shots each under all three rules: Stim's
codes, modules, per-qubit noise, bias, erasure, no coordinates and irregular graphs, with cores of 2 to 9 rounds and buffers of 1 to 4.
It also ran on four circuits of Shalby and others and three models of PyMatching's, whole and in windows. No edge differed. It takes a window's
size as given, so the formulas for the default size aren't checked this way. What follows is about version 1.

A model compiler and a decoder were written in Python from `docs/rule.md` and `docs/models.md`, with Stim parsing and
unrolling the text. On the first run they gave the program's edges and observables under both rules, on all 88 models:

| Models | Count | Notes |
|---|---|---|
| Modular circuits | 4 | Up to four segments; an even distance, 2x2 modules, one round |
| Stim's repetition and surface codes | 6 | With and without coordinates |
| Random irregular graphs, 10 shots each like those above | 60 | Tied weights, p = ½, likely, certain and very rare errors |
| `tests/cases` | 18 | All that have an answer |

So the code needed no change. The pages did, in five places where the reader had guessed, rightly:

- "The boundary below every detector" made the boundary the lower end of its edges, which then belonged to no round.
- A junction's weights under `correlated` weren't stated. They are the model's own.
- Components were not said to exclude paths through the boundary. With those, every round is one component.
- Of three equal pieces in an error, it wasn't said which one remains.
- "Both counted from the first detector" could mean the cost and the ends.

The decoder is kept as `tests/decode_rule.py`. Its compiler was dropped, since `tests/model_rules.py` already had the same
rules. To see whether the test can tell, seven misreadings were planted in the decoder: three of the tie order, two of
the windows, and two of the second pass. Six were caught. The survivor keeps first-pass edges that start before the slab;
they change weights only at the far side of a buffer, and that changed no kept edge in these shots.

Sealed and endless shots, and the edges around a failed segment, were not compared: `predict` has none of them.

After the kernel's node map and the chain were built, another model wrote a second decoder from the pages alone. It gave the
program's edges in all 3,642 runs, on 607 models. A few more sentences of the pages were made exact.

That model then read the new code, and found three faults, all fixed:

- A model past the kernel's limits made every unit exit in its rehearsal, and restart into the same rehearsal.
- A ring's writer could stay blocked if its reader was killed just after making room.
- A node's unasked sign of life passed for the answer to a client's ping.

It also saw that a model's next piece waited for the connection to drain, which a full link never does. A piece now follows once the one
before it has left. We took that for a fault that our consumers could meet, and its commit says so, but they and the nodes fetch on a
connection of their own. Only another client of the protocol could have met it.

## As a new user

The commands and snippets of the README and of the pages on sweeps, files and Python were run as written, from a folder
with a space and an accent in its name. So were those for users, streams and changing machines, but for
`machine replace`. The recipe for several machines and the status page were not tried.
About 90 more runs tried odd or bad workloads, flags and files, Ctrl-C at three moments, `kill -9`, and an unprivileged user.
None aborted, and none left a process behind.

| Found | Done |
|---|---|
| The manual's `sinter plot` command was rejected: it lacked `--failure_unit_name`. The test had a different command. | The test now runs the manual's text. |
| A sweep overwrote a `workload.toml` or `report.json` of the user's in `--out`. | The copy takes another name, and a foreign report is refused. |
| A run refused for naming another user spoiled its `--out` for good: each later run failed while deleting streams that were never opened. | Streams that the cluster won't delete are kept on the list, with a warning. |
| A stream whose `start_s` fell in an outage of over a minute was given up, while running ones carried on. | It is tried again. Checked with all nodes down for 68 s. |
| Without a writable home, no sweep could run, for want of a cache. | Models go to a temporary folder, with a warning. |
| Long names of Stim files overprinted each other and squeezed the plot. | Labels keep only the words that differ. |
| `predict --time` was refused, and a mistyped command got "a subcommand is required". | Both commands take `--time`, and the real commands are listed. |
| The streaming example resumed with fresh noise when run again, and used another rule than the example above it. | It has a seed and the same rule. |

Left as they are: against a stopped cluster, `predict` and `sweep` wait a minute before they say so, since they can't
tell it from one that is restarting. `--save_failures` writes only at the end. The model cache already had a bound of 4 GB,
and entries of old versions leave it as the least recently used.

On a minimal Debian 12 made by `debootstrap`, as root on 8 busy cores, `scripts/demo` passed with nothing run before it, in
10 minutes. Then `scripts/test` passed there at 7ec2c96: 14 C++ test programs and 346 Python tests, in 11 minutes. In a new
environment there, `pip install git+file://…` took 3 minutes, and an unprivileged user ran a sweep with it.

## Against what the code relies on

| Subject | Method | Result |
|---|---|---|
| Stim's model grammar | 40 odd texts given to both parsers | The same counts or both refuse on 32. We accept five that Stim refuses, such as `error (0.1) D0`. We refuse, by line, three that it accepts and never writes: `1e-400` and two with an empty coordinate. |
| Stim's sample formats | All six from `stim detect`, and odd lines through Stim's reader | One mismatch, fixed: a repeated target cancels in `hits`, but not in `dets`. |
| PyMatching | Signatures and output side by side | The same, but for `return_weight(s)`, which the manual lists, and the name of `decode`'s one argument. |
| sinter | `collect`, `combine` and `plot` | They work. |
| etcd's JSON gateway | The catalog is listed in one unpaged request, and early 3.4 releases cut replies at 4 MB (etcd issues 11327 and 14997, fixed by pull request 13100) | Debian's 3.4.23 returned 8 MB. An early 3.4 would fail on a catalog over 4 MB. |
| fsync and direct I/O | Read | Writes are aligned to 4,096 bytes, new names are synced in their directory, and a failed sync is reported, never retried. open(2) warns against direct I/O from private memory during a `fork`; the journal only writes from that memory, and doesn't change it meanwhile. |
| Sockets | Read | Nothing amiss. TCP keepalive doesn't probe while data is unacknowledged, so a cut under load is left to the protocol's own timers. |

A second reading went further, by a model that was also mending what it found:

| Subject | Found | Done |
|---|---|---|
| A new name is durable only once its directory is synced | The data directory's own name never was, nor were the model files that a killed node left. | Both are synced. |
| Linux marks pages clean after a failed sync (Rebello and others, USENIX ATC 2020) | Without direct I/O, a restarted node could replay a frame that never reached the disk, and vote for it. | Replay drops the cached pages first. [A test](../bugs/log/bug-a_failed_sync_is_not_vouched_for.md) plays the cache. |
| The sync precedes the acknowledgement | Only the simulator showed it. | `tests/disks/test_power_loss.py`. It fails with the sync removed, and with the answer sent first. |
| etcd's retained log | See `control-plane.md`. | Its memory is halved. |
| httplib's `select` fails past 1,024 descriptors (its issue 1063), and a node allows 4,096 clients | Debian's build uses `poll`. With 1,100 connections open, `status`, a change and a restart of etcd worked. | Nothing. |
| Stim's six formats at the edges of a byte, a run of 255 and a word | 162 files written by Stim gave outputs equal to Stim's, byte for byte. Both ignore padding bits. | Nothing. |
| NumPy arrays | Strided, column-major and empty ones give PyMatching's answers. We refuse a 2 or a 256, which it reads as 1 and 0. | Nothing. |

Only etcd 3.4.23 has been run. The journal would stop, without loss, on a disk whose direct writes need blocks over 4,096 bytes.

## The code

Each folder of `src/` includes only those that the architecture page lists above it. A search for functions and constants
that are declared in a header and never used found only an enumerator that holds a place.
Of the 40 closest pairs of repeated text, all matched by shape
alone, not by their words. Reading found the real repeats, each now written once: random names, a peer's name in its
certificate, reaping a child, and parsing MessagePack.

That parsing used the library's reader, which builds a tree first. A cap on the tree's values, which frames need, would have
refused large noise tables. `base/unpacker.h` reads straight into the fields instead, and the library still writes. In
`base_perf`, over three alternate runs:

| Message, ns | Pack, before | after | Unpack, before | after |
|---|---|---|---|---|
| 30 fields and 2,000 bytes | 167 to 191 | 84 to 96 | 223 to 294 | 84 to 89 |
| With 1,000 edges | 4,450 to 5,600 | 2,740 to 2,990 | 4,160 to 4,410 | 910 to 990 |

## What the thread sanitizer's suppressions hide

`race:memcmp` is the widest, since it matches any race that a comparison of strings takes part in. Without it, three runs of the
control, node, client, pool, offline and sweep tests gave one report, over and over: httplib's threads reading one of its own statics.
So it hides nothing of ours today. The reports came from the nodes that tests start. Those go to the nodes' logs and fail no test;
`TSAN_OPTIONS=log_path=...` collects them. Both gaps have [since been closed](../bugs/tests/bug-some_checks_are_not_in_ci.md#the-sanitizers).

## Earlier testers' scripts, run again

A model that wrote none of the code ran 290 scripts of earlier bugs at 01134ab1, and 17 of their controls. Three or four ran at once on three cores, while the machine's load was over 100. The two that need Slurm were left out.

284 scripts and 15 controls passed. No failure showed a loss or a wrong answer.

| Failed | Cause |
|---|---|
| `a_users_cores_include_her_jobs` | The product: the night's record wasn't built yet. It passes at d1132ccd. |
| `recover_keeps_every_run_of_a_job`, `recover_keeps_the_fuller_estimate`, and the control of `recover_ends_though_the_newest_node_is_starting` | The scripts: they expect two histories where copies now wait. [Their replacements](changed-tests.md) are in CI. |
| `a_full_journal_frees_what_is_deleted` | The script: its own `fallocate` of all free bytes failed, probably because the node wrote meanwhile. It passed one run at d1132ccd. |
| `a_power_loss_starts_no_storm_of_takeovers` | The load: it found the machine too busy before any fault. It wasn't run again. |
| `a_job_resumes_when_its_links_heal` (1.0 s against 0.7), and the control of `two_deaths_add_no_lag_beyond_the_takeover` (411 ms against 300) | Probably the load, but that isn't shown. The first passed one run at d1132ccd. |

Eight of the scripts on upgrades and clocks ran again at 0fb3fa45, which refuses programs before 0.4.0. Five passed. `a_failed_start_in_an_upgrade_keeps_the_journal`, `a_job_submitted_in_an_upgrade_shuts_out_no_node` and `a_low_latency_stream_stops_no_upgrade` now fail at their first wait for the old release's nodes, before any fault. They and three more are [retired](../decisions/older-programs.md#retired-scripts).

## The tutorials

`scripts/demo`, the README's example and four tutorials ran as written on a fresh clone of d1132ccd. The tutorial on 10⁻¹² was only read. The wheel's build didn't finish on that busy machine, so nothing was run from it.

## 0.4.0's bugs and all earlier scripts, at the end

A model that wrote none of the product ran these at 3b6e8e3f, on eight shared cores, while the machine's load was 110 to 400. **No failure showed a loss or a wrong answer.**

| Scripts | Passed | The rest |
|---|---|---|
| 0.4.0's losses, wrong answers and stopped nights: 15, two of them under Debian's Slurm 22.05.8. Again at 4eeac33d, with the same results. | 14 | The reboot of Slurm's first machine, which [has no cure](../decisions/slurm.md#the-first-machine-has-no-cure-in-a-batch-job) |
| Their controls, at both commits | 14 | That of `recover_ends_though_the_newest_node_is_starting`, which is [replaced](changed-tests.md#set-ups-that-no-longer-work) |
| 0.4.0's four others, on use and on two deaths | 4 | |
| The 65 checks of right answers | 65 | |
| The bugs of f6cc9c6 and c689fd7a: 273 | 264 | Below |

| Of those 273 | What happened |
|---|---|
| 5 passed only at a second try | Two first ran before their releases were built. Three failed at about the time when the tester's own limit on memory killed nodes. |
| 6 are [retired](../decisions/older-programs.md#retired-scripts) | All six pass with c5f07634 in the place of their release. |
| 2 are [replaced](changed-tests.md#set-ups-that-no-longer-work) | They wait for two histories. |
| `a_backlog_is_no_more_than_the_work` | [A real fault](../bugs/log/bug-a_backlog_is_no_more_than_the_work.md#a-stalled-generators-streams-count-twice) of one figure, which 0.4.0 has too |
| 6 ran out of time, and passed later | `a_long_whole_shot_crashes_no_node` (its first try met that limit on memory), `a_window_of_many_batches_is_decoded`, `a_workers_device_survives_backpressure`, `a_jobs_results_count_against_its_user`, `explains_at_once_draw_their_own_shots`, `a_large_catalog_is_read_again` (with etcd 3.4.23, and not its 3.4.16) |
| 7 failed on starved cores, and passed later | `a_job_catches_up_after_*` (two), `a_burst_alone_stops_no_cluster`, `a_wiped_node_becomes_whole_under_load`, `a_power_loss_starts_no_storm_of_takeovers`, `a_job_with_gaps_starves_no_other_user`, `splitting_gets_only_its_users_share` |

Those 13 ran once more at 4eeac33d, unchanged, three at a time on 24 cores of their own. All passed, in 11 to 93 s each.

The Slurm scripts ran from Debian's unpacked packages. Those lack the links from `slurmd`, `slurmctld` and `slurmstepd` to their `-wlm` programs, so make those first.

**The night.** `night.toml` ran as a job on five local nodes, for 90 s at scale 0.02, undisturbed and then with faults. Two nodes were killed, and one of them wiped. The other three went on from 11,528 shots to 23,342. Once all were whole, all were killed at 48,848.
Both jobs had the same counts at all 391 points: 53,790 shots and 2,668 errors, with none wrong or missing. The cores were starved, so both were minutes behind, and no lag was judged. A first start was lost to the harness's limit of 600 s on `submit`, which was building the models.

| As a new user | Result |
|---|---|
| `scripts/demo` on a fresh clone of c85dde7b, and a sweep after `pip install git+file://` of it | Both ran. Both builds used a warm compiler cache. |
| `scripts/wheel` and `scripts/wheel-test`, at 4eeac33d | Passed. The first build took 92 minutes of CPU time, with two restarts, and 1.7 GB. The manual had said an hour. |
| The README's example and the five tutorials, from their own text, with that wheel | All ran. The one on 10⁻¹² had distances 3 to 9, for 10⁻⁵. The hardware clock's last step needs five machines, and wasn't run. |
| The feed-forward tutorial's variant on a cluster | It raised `NameError` as described, since `do` reads a global. It runs with the mended sentence. |

## The night's record

60 users each submitted a job to three local nodes with TLS, at d6883beb. One node was killed, and started again. The users' `core_seconds` added up to 1.02 times the CPU time of all the cluster's processes in `/proc`, with clocked, counted, split and extended jobs.
With only counted jobs, it was 1.04. Both are single runs. A restart of all nodes changed no figure, and `job list` showed the failed job with its reason, and each clocked job's p99.
In Chromium, the page's column of reasons was out of view, and the page listed only the last 20 jobs that had ended. Both were changed.
