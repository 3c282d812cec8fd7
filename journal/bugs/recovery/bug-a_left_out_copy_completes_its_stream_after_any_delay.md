# A test of left-out copies passed for a fifth of the delays of its start

**How it showed:** An experiment that moved the phase of gossip failed `LeftOutCopy.CompletesAStreamThatWentBackWithoutIt`. So did a plain delay. It might have been a loss.

**Why:** The test copied the disks, wrote seven rounds and went back, all within one heartbeat or so. What node 3, which kept those rounds, had on its disk was luck. With 50 delays in steps of 7 ms:

| Its disk | Delays | What happened |
|---|---|---|
| Has the rounds as committed, and no later stamps of its peers | 10 | It reports the stream in doubt, as the test expected. |
| Has later stamps | 29 | It shows the peers to be old, so they report the stream, and it doesn't. `recover` completes the stream all the same. |
| Has the rounds as an uncommitted tail, and no later stamps | 11 | It drops the tail. Nothing tells this from a power loss with a tail that was never acknowledged. |

The last is [the log's one exception](bug-old_disks_resume_unnoticed.md): a majority went back to copies under a second old. So the system wasn't changed.

**Fix:** `LastCopy` forces each of the first two cases, and the second with an uncommitted tail. Each runs after 16 delays, in steps of 37 ms.

**Wrong guess:** One delay then gave 71 rounds for 77, which looked like a loss. Node 3 had crashed before it synced the rest, so no disk had them. The test now waits for its disk.
