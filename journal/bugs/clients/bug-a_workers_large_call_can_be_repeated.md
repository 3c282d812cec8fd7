# A worker's large call was refused after it was taken

**Found by:** a model that wrote none of the code, judging a changed test.

**How it showed, and why:** The nodes judged each batch, so they took a part of a call of 150,000 shots. It raised `TimeoutError`, and repeating it stored that part twice.

**Fix:** The worker first asks the replicas for room for the whole call. They judge it once, as they do a batch, and then admit its rounds. Without a majority's grant, a producer raises `BacklogFull` and has taken nothing.
We had [thought](../limits/bug-a_workers_small_call_is_refused_before_it_is_taken.md) that this needs entries that commit together. It doesn't, since the call waits for its own.
A grant takes a stream or a user at most 32 MiB past its bound, and never the node. So a call of over 16 MiB more than the bound is refused for good, with that limit.

**Test:** `test_a_worker_repeats_a_call_that_is_larger_than_its_limit`, `test_a_call_that_can_never_have_room_takes_nothing`, `AdmissionTest.ACallIsAdmitted*` and the script.

**Cost:** A round trip for each call of a worker with `when_full="raise"`. A producer's call past that limit is refused even if a reader would have made room.

**Left:** Devices were [fixed later](../devices/bug-a_devices_huge_call_can_be_repeated.md). A call whose grant a restart or a full node ends, or whose nodes aren't upgraded, can still raise `TimeoutError`, which says that it was taken.
