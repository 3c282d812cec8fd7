# New streams were placed on machines that are down, full or cut off

**Found by:** models that wrote none of the code, testing the operator's tools, the core and the leads that others had left.

**How it showed:** With `replicas`, a job never started while two machines of a far cell were down. Streams didn't open while two disks of five were full, nor for a
fresh client whose cell was silent, or cut off from the catalog.

**Cause:** The node that places streams hears only its own cell, and took no news for health. A fresh client has no news either. A full or cut-off node still answers.

**Fix:** A plan whose choice falls on nodes without fresh news throws `NoNews`. The node asks them on their control ports, and plans again. If that choice is unknown too, it
asks all members. Reports say whether a disk is full or stuck. Openings, jobs, `drain` and the replacement of a dead machine all pass through that one place.

The lead and `drain` could have passed their own lists, but that is three rules for one, and helps no earlier client. Asking all members for each opening costs a
connection to each of up to 256.

**Test:** `test_a_job_avoids_machines_that_are_down`, and `Placement.*` in the cluster's simulator.

**Cost:** With `replicas`, an opening first asks the client's cells, at most once in 2 s on each node. That takes a second if one of those machines is silent and
neither the node nor the client knows it yet, and two at worst. Reports have a further field.
