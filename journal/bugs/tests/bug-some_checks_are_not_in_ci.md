# Some checks aren't in CI

**Found by:** a model that wrote none of the code, reading the history.

| What | In `.ci/run` | Only by hand |
|---|---|---|
| Faults on real processes | The quick set, on loopback | `scripts/faults run`, with all faults |
| Restores | Two schedules | `scripts/faults restores` |
| Upgrades | Opening what each release stored | `scripts/upgrade-test`, under load |
| Leaks over time | | `scripts/faults soak` |
| Chains against the kernel | The grid's simulator | [100,000 windows on real units](../decoding/bug-chains_give_the_kernels_edges.md) |
| The wheel | Its module, in `tests/project/test_wheel.py` | `scripts/wheel`, its bundled libraries and etcd, and Pythons after 3.11 |
| Wrong clocks | `tests/job/test_job_faults.py` | |
| Slow links | `tests/client/test_slow_links.py`, and the cluster's simulator | Links that lose packets |
| Bad disks | Preloaded faults, and the cluster's simulator | |
| Separate machines | | `scripts/faults watch` |

**Fix:** The tests now build the module as the wheel has it, from the checkout's libraries, and run the Python decoder's and streams' tests on it. It is compiled for the stable ABI of 3.10, and the wheel's for that of 3.11.

**Test:** `tests/project/test_wheel.py`.

**Cost:** The module takes about 75 CPU seconds to compile, and two files of tests run twice.

The fault runner also has a stream under `accurate` now.

## The sanitizers

**How it showed:** `scripts/sanitize` left out the simulators' measurements, and under the thread sanitizer their stories too. `race:memcmp` hid any race in a comparison
of strings. A report from a node failed a test only if `LiveCluster` had started the node.

**Fix:** The address and undefined-behaviour sanitizers run every test. The thread sanitizer runs the stories, and `race:memcmp` is gone. Every process writes its reports
to one folder, and any report there fails the script. That took static runtimes, since g++'s shared libubsan ignores `log_path` beside libasan. None of this showed a bug.

**Test:** An overflow planted in another user's process failed the script, though `ctest` succeeded.

**Cost:** On a busy machine, the measurements took 13 minutes under the address sanitizer. Under the thread sanitizer the log's stories took 6 minutes and the catalog's 5. The three are in different test programs.

**Left out:** The thread sanitizer skips the measurements, the searches for planted bugs, the rollbacks' stories and one long test of the kernel. `strace` shows that none starts a thread or a process.

## The soak

It ran for 40 minutes on 560929a, on a busy machine, with 145 sweeps. Ten of its twelve figures were level, and it failed on the other two.

- `model_files` had medians of 9 and 13. That is a false alarm: it swings between 5 and 13 from the seventh sample on, and never passes 13.
- `etcd_memory_mib` rose steadily from 12 to 33. etcd [keeps its last 5,000 writes](../../decisions/control-plane.md), and this run didn't count them, so it shows neither a plateau nor a leak.

**Still open:**

- The soak needs a longer run, or one that first makes 5,000 writes.
- The fault runner has no streams with gaps.
- The upgrade and the full set of faults aren't in CI. One needs a second build, of a release, and the other namespaces, disk images and ten more minutes.
