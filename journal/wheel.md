# One wheel

**Problem.** The package linked to Debian 12's libraries, and to one version of Python. On a cluster without root it couldn't be installed, and nodes needed an etcd besides.

| Question | Chosen | Lost |
|---|---|---|
| Python's versions | nanobind's split mode: the module uses the stable ABI of 3.11, and `nanobind-backend` has what depends on the version | Its linked stable ABI starts at 3.12, and Debian 12 has 3.11. That meant two wheels, or two modules and a second Python to build with. |
| Libraries | `auditwheel repair`, on Debian's own | Static linking, since Debian has no static cpp-httplib or spdlog. An older base would serve older glibc, but needs all the libraries from source. |
| etcd | Debian's, last on the `PATH` | Asking users without root to find one. The wheel is 16 MB with it. |

A checkout still links nanobind, but `tests/test_wheel.py` runs the split module too. We checked the whole wheel by hand, as a user without root in fresh Debian 12 and 13 systems, with Python 3.11 and 3.13.

**What went wrong.** The wheel's ABI tag also applied to a checkout's editable install, which has no module, and broke `scripts/setup`. Only the run on a fresh Debian 13 showed it.

**Following the tutorials** showed one wrong result. PyMatching's rows from `sinter collect` had no `rounds`. Beside them, our own points lost their threshold and Λ, with no
reason given, because their shots' lengths were no longer seen as one multiple of the distance.

**Slurm.** The tests run `examples/slurm.sh` against stand-ins for its commands. We also ran it under Slurm 22.05, from the wheel and without root, on three hosts that were
network namespaces of one machine. That Slurm had no task or cgroup plugin, and no machine failed.

**fmt.** With the headers of 11.2 and 12.1, the 188 product files that format anything pass the compiler's syntax check. We didn't link or run those builds.

**Installed by root.** Nodes that root starts become `nobody`. With the wheel under `/root`, their units then couldn't load its libraries, and no cluster served. Running the tests against the
wheel showed it. A node now tries its libraries as that user first, and stays root with a warning if it can't read them.
