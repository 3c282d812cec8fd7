# A test harmed a machine that had no stream

**Found by** the whole CI, on a machine whose load was about 70. `test_streams_leave_a_machine_with[slow_link]` failed its own check that the grey machine had ever had a stream. All ten were on the other four.

**Cause.** The test took for granted that a job begins on all five. One that is slow or absent just then rightly gets its share later, and the fault came first. That it was slow is inferred, since its logs weren't kept.

**Fix.** The test now waits until that machine has streams, and checks that each of them leaves. Its faults and limits are the same. A first version only waited, and so would have passed a late stream that never left.
With that machine stopped as the job began, the wait took 9 s, and the test passed. Pausing only its generator didn't leave it without streams.
