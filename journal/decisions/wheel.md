# A wheel for old clusters

The wheel took Debian 12's own libraries, so it needed glibc 2.35, which RHEL 8 and 9 lack, and building it installed packages as root.

| Option | Verdict |
|---|---|
| A manylinux container | It needs a container engine, and has none of our libraries. Not tried. |
| Libraries from conda-forge | They would be other versions than the tests use. Not tried. |
| **conda-forge's compiler and glibc 2.28, with Debian's sources** | Chosen. An apt with directories of its own fetches them as any user. The wheel has 21 MB. |

- *etcd.* Debian's needs glibc 2.34, and conda-forge's newest is 3.4.16. So Debian's source of 3.4.23 is built without a C library.
- *What 2.28 lacks* is in one header that only this build includes: `gettid`, `closefrom`, one constant, and waits on the steady clock. Without the last, the C++ library
  silently waits by the wall clock, even on a new system. So the header looks those up when it runs.
- *Symbols are hidden only in the Python module.* The program must export jemalloc's `malloc`, or the C library would use another.
- *The test* has a root directory with only Enterprise Linux 8's glibc, and a newer `libgcc_s`, `libstdc++` and `libz`, which Stim and NumPy want. That system's kernel, 4.18, has not been run.
