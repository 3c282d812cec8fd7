# Waiting commands kept a majority from resuming

**Found by:** a model that wrote none of the code, testing what the program relies on.

**How it showed, and why:** In an outage each poll of `job wait` held one of the control port's 12 threads for 4 s, so the nodes'
surveys of each other timed out.

**Fix:** The port has up to 128 threads, of which at most 48 wait to read the catalog. Further readers are told to try again.

**Test:** `test_clients_that_wait_for_the_catalog_keep_no_majority_from_resuming`.

**Cost:** None known.
