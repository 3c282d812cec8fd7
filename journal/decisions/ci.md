# CI: cached builds, and one queue of tests

**The problem.** `.ci/run` took 33 minutes on 32 cores, and refused two of six submissions. No log of it was kept, so the causes are from its scripts:
four builds and clang-tidy on 610 files had no cache, CTest saw one test for each module, pytest had five workers, TSan started only after ASan, and
three lanes each took all cores beside tests with real timeouts. 25 scripts that could not fail ran too, for up to 330 s each.

## The roofline

12 minutes of 32 cores are 384 core-minutes. Measured at 843e18f, on five cores of a busy machine:

| Work | Sum of wall times | CPU | Longest single part |
|---|---|---|---|
| Python, 1,116 tests | 102 min | 50 min | 125 s, the quick set of faults |
| C++, 1,056 cases | 10 min | 7 min | 42 s |
| Spin, 8 checks | 1.3 min | 1.1 min | 37 s |
| The fuzzers' corpus | 10 s | 9 s | |

So the Python tests were slow only because five workers waited: 102 minutes over five is 20. Their work fits in under two minutes of the machine.
The floor of a warm run is the sanitizers' CPU time over 32, or their longest case.

## What was chosen

| Change | What it gains by itself |
|---|---|
| ccache, with `base_dir` at the checkout and no `hash_dir`, set in `CMakePresets.json` | A fresh clone in another folder compiles nothing. No compiler flag changed. |
| A cache of clang-tidy's verdicts | 21.7 s for three files became 0.5 s for two. |
| Building and linting before any test | No compiler competes with a timeout. |
| One queue, an entry for each case, longest first | The slowest module no longer sets the time, and waiting tests overlap. |
| A network and process ids for each entry | See below. |
| A stored corpus, of 92 kB | 7 × 20 s of fuzzing with a random seed became 9 s that repeat. |

**The key of a verdict** is the tool, its configuration, the compiler's command, and the hash of each file that `clang-scan-deps` finds. Preprocessed
text was the first idea, but it is unsound: it lacks `NOLINT` comments, macros' definitions and indentation, which checks read. Tried by hand: a second clone hit;
a changed header, a removed `NOLINT`, a changed `.clang-tidy` and a missing header each missed; a failure was never kept.

**The queue is CTest's.** It has weights (`PROCESSORS`) and an order (`COST`), which pytest-xdist lacks. An entry that mostly waits weighs half a core, so at most 64 run on 32 cores.
Simulators run at the lowest priority. Costs are committed rather than learnt from the last run, so that a cold run has the same order as a warm one.
A Python process costs about a second, so only tests that are slow or start a cluster get their own.

**Namespaces.** With 60 clusters at once, two known accidents would be common. All status pages share 127.0.0.1 and 4,400 blocks of ports, so a node that restarts can find its own taken.
And 32,768 process ids come round within a minute, so a signal to a dead node can reach another test ([that happened](../bugs/sweeps/bug-slurm_signals_no_node_that_has_ended.md)). Neither can now.
Each entry's wrapper adopts its orphans, so that their CPU time is counted, and they end with it.

## Luck in tests

| Test | Before | Now |
|---|---|---|
| `test_recover_keeps_the_fuller_of_a_runs_two_results` | 15 s, so that the first result is "nearly always" fuller | A limit on cores makes it so, and it is asserted. |
| Five others | 1 to 5 s, for a node to lead, to hear the catalog or to save it | They wait for its log or its saved catalog to show that. |
| `test_a_limit_on_cores_holds_for_unlogged_points` | | Unchanged. It bounds CPU time by the time that has passed, which a slow machine only loosens. |
| `test_idle_streams_keep_their_room` | | Unchanged. Nothing shows that a model has left memory, and a sleep that is too short can't fail it. |

The other sleeps are the lengths of faults.

## What didn't pay

- **Another linker.** The largest test links in 2.4 s of CPU with ld, and 0.6 s with lld. Over 66 links and 32 cores that is 4 s.
- **Replaying the corpus in g++'s ASan build,** to spare the fourth build. Then nothing would notice that the fuzzers no longer link, and a warm build is nearly free.

## Wrong guesses

- **That a cold run would take 250 core-minutes.** It takes about twice that. The two sanitizers' builds and clang-tidy are most of it, and a change to a common header repeats much of each.
- **That a search for a planted bug has a steady cost.** The first seed that finds one is luck, and any change to the catalog draws others. One search went from under 41 s to 154 s, before any sanitizer.
  Only a story that provokes the bug more often cures that.

## When it had grown to 19 minutes

With 4,535 entries, the tests took 26,400 s of CPU on a 32-core Xeon. That is 14 minutes in the best order, so no order could reach 12. The first guess, that new tests only lacked their costs, was wrong.

| Change | What it gains by itself |
|---|---|
| A case that starts no thread and no process skips the thread sanitizer | 10,000 s, from 126 of that suite's 141 cases over 15 s |
| One BLAS thread in Python tests | Importing NumPy, SciPy and sinter took 8.4 s of CPU, and takes 0.4 |

The simulators have one thread, so that sanitizer could find no race in them, and took 50 times as long. A list of such cases had gone stale within a day, and would have hidden one that gained a thread.
Now `tests/runner/if-threads` sees it in each run: the plain build goes first under strace, which kills it at its first `clone`. Any failure there, strace's own too, leads to the sanitized run. All cases still run under ASan and UBSan.

With both, the tests took 15,100 s of CPU. The longest were then four statistical tests of splitting under that sanitizer, at over five minutes, and one passed its own limit of time on a busy machine.
They now skip it, as the exact sum did. Ten other tests of splitting stay in that suite, with the same threads and with rare faults.

## Lighter files

A trace of two typical files showed costs that had nothing to do with what they did.

| Cost | Change | What it gains by itself |
|---|---|---|
| `SG_FIELDS` had a deduced return type, so each file compiled two tuples for every struct that it saw. | `fields()` is a template, compiled only where it is called. | The compiler's memory for `protocol/messages.h` fell from 551 to 243 MB, and for `job_plan.h` from 767 to 536. |
| One call of `spdlog::warn` compiles all of fmt 9's formatting again. | `base/log.h` hands the arguments to one function. | About 5 s in each of 83 files, from a file with one such call, on a busy machine. |

Only both together were timed on a quiet machine. These are cold builds of the program on 32 cores, in turn, while the host's speed drifted:

| | c6908842 | f10ff049 |
|---|---|---|
| Seconds | 183, 155, 140 | 133, 117, 105 |
| The median file's | 6.2, 5.2, 4.9 | 4.3, 3.9, 3.5 |

That is three quarters of the time, and the aim is a half. An edit's rebuild wasn't timed by itself.

- Including only parts of msgpack saved at most 0.4 s a file, and was left.
- CLI11 costs about 7 s in each of 24 files, and nlohmann/json is in a dozen headers. Those are next.
- Unity builds weren't tried. Two files' local names may clash in them, and whoever builds without them would learn of that only from CI.
