# Idle connections to the page used up a node's descriptors

**Found by:** a model that wrote none of the code, testing the guards of a cluster's ports and users.

**How it showed, and why:** httplib accepted every connection and queued it without a bound, so the journal could open no file.

**Fix:** The page keeps at most 32 connections, for at most 30 s each. The oldest that hasn't asked gives way.

**Test:** `test_strangers_connections_take_few_descriptors_and_stop_no_command`.

**Cost:** None known.
