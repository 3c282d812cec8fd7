# A large call is told to retry while reserves keep it out

**Found by** a model that wrote none of the code, testing the fixes to admission.

**How it shows.** 1,000 idle devices reserve 62 MiB of a `node_unread_mib` of 64. A worker's call of 15 MB gets `BacklogFull` each time, though nothing can be read. Only smaller calls, or closing streams, help.

**Cause.** Since [a large call waits for others' shots](bug-a_large_call_waits_for_another_shot_to_end.md), a stream within its reserve is never told that its call is hopeless.

**Open.** That fix stays, since a false fatal error was worse. One is left to try: call it hopeless if the reserves alone leave too little. The script is in `tests/bugs/open`.

The finder also saw that fix's script have its first call taken, so it may not reach the refusal that it is meant to test.
