# A job that had lost its room held up other users' jobs

**Found by:** a model that wrote none of the code, testing the clients. It came from [an earlier fix](../limits/bug-a_stream_without_sizes_takes_room.md), and 0.2.0 doesn't have it.

**How it showed, and why:** The lead starts a run by counts of bytes that may be a second old. If a stream had just taken the room, the run waited as *opening*, for as long as that stream
lived. Its cores counted as taken, so others' jobs stayed queued.

**Fix:** An opening run that has no stream goes back to the queue. That change and a creation of its streams exclude each other in etcd. Only the figures that the queue itself
goes by send it back, so that it doesn't go to and fro on one node's word.

**Tests:** `test_a_job_leaves_the_room_to_a_stream_that_was_opened_just_before`, whose added line failed without the fix, and `RacingPlans.ReturnNoRunWithAStreamToTheQueue`.
The finder's script passed five times of five, and its control once.

**Cost:** Such a run loads its models again.
