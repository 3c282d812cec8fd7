# With credentials, a majority didn't resume if one had missed a replacement

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** That node turned the new machine's certificate away, so the three never compared their disks.

**Fix:** The same as for [old disks](../recovery/bug-old_disks_hear_newer_machines_under_tls.md).

**Test:** `test_a_majority_with_credentials_resumes_though_one_missed_a_replacement`.

**Cost:** None known.
