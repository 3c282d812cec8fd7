# On a disk that has shrunk, one user's unread rounds shut the others out: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it shows:** One user has 175 MB unread, and another program's file leaves 800 MiB free. A second user's rounds and openings are refused, while `status` says `serving`. Nothing that was acknowledged is lost.

**Cause:** The node's bound follows the free disk. Once it falls below what is held, it stops everyone, and only the first user can lower the total. `status` warns only at the reserve of 512 MiB.

**Not tried, for lack of time:** Letting users who hold little go on as far as the reserve, and naming the bound in `status`.

**Test:** Its script, which is expected to fail.
