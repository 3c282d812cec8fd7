# A large call was told to retry while reserves kept it out

**Found by:** a model that wrote none of the code, testing the fixes to admission.

**How it showed:** 1,000 idle devices reserved 62 MiB of a `node_unread_mib` of 64. A worker's call of 15 MB got `BacklogFull` each time, though nothing could be read.

**Cause:** Since [a large call waits for others' shots](bug-a_large_call_waits_for_another_shot_to_end.md), a stream within its reserve is never told that its call is hopeless. But it also waited for reserves, which nothing frees. A user's own bound had the same mistake.

**Fix:** One invariant: a stream waits only for bytes that reading, or the end of another's shot, will free. So only rounds keep a call out, and this one is taken. Batches and calls had separate rules for whose unfinished shots count, which had each been wrong twice. Both now put what `Admission::lasting` gives into the test that refused them.

**Not chosen:** Calling it hopeless if the reserves leave too little. One user's idle streams would then end another's worker with an error.

**Tests:** The script, and `Admission.OnlyRoundsKeepACallOut`. The finder saw that `a_large_call_waits_for_another_shot_to_end` never met its refusal, so its other shot is longer, and it asserts that it did.

**Cost:** Rounds and reserves together may pass the node's bound by the reserves, which stays within the twice that the disk allows for. Until that call is read, other streams keep to their reserves.
