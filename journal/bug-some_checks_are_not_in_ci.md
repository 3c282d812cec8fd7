# Some checks aren't in CI

**Found by:** a model that wrote none of the code, reading the history.

| What | In `.ci/run` | Only by hand |
|---|---|---|
| Faults on real processes | The quick set, on loopback | `scripts/faults run`, with all faults |
| Restores | Two schedules | `scripts/faults restores` |
| Upgrades | Opening what each release stored | `scripts/upgrade-test`, under load |
| Leaks over time | | `scripts/faults soak` |
| Chains against the kernel | The grid's simulator | [100,000 windows on real units](bug-chains_give_the_kernels_edges.md) |
| The wheel | Its module, in `tests/test_wheel.py` | `scripts/wheel`, its bundled libraries and etcd, and Pythons after 3.11 |
| Wrong clocks | `tests/test_job_faults.py` | |
| Slow links | `tests/test_slow_links.py`, and the cluster's simulator | Links that lose packets |
| Bad disks | Preloaded faults, and the cluster's simulator | |
| Separate machines | | `scripts/faults watch` |

**Fix:** The tests now build the module as the wheel has it, from the checkout's libraries, and run the Python decoder's and streams' tests on it. It is compiled for the stable ABI of 3.10, and the wheel's for that of 3.11.

**Test:** `tests/test_wheel.py`.

**Cost:** The module takes about 75 CPU seconds to compile, and two files of tests run twice.

**Still open:**

- The soak has no recorded run since the rewrite. Under 40 minutes it can fail on etcd's memory.
- The fault runner has no streams under `accurate` or with gaps.
- `scripts/sanitize` leaves out the simulators' measurements, and under the thread sanitizer their stories too. `race:memcmp` hides any race in a comparison of strings.
  A report from a node fails a test only if `LiveCluster` started the node, since only that reads the logs. We didn't try to change these: each needs both sanitizers'
  builds and whole runs. [`log_path`](outside-checks.md#what-the-thread-sanitizers-suppressions-hide) would collect every process's reports.
