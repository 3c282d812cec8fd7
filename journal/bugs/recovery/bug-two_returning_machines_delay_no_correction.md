# A correction took 53 ms while two machines returned

**Found by:** `GreyJob.SoDoesTheLossOfTwoMachinesPower`, which allows 50.

**How it showed:** At one instant, 106 ms after the two restarted, on all three generators.

**Cause:** Until the two vote, each commit needs all three survivors' disks. An answer [waits for two syncs](../log/bug-a_flipped_bit_in_the_last_write_loses_no_round.md) beside the one under way, and the trace had 25, 3 and 23 ms in a row.
That state lasted over a second longer than it had to. The survivors heard the two at once, but their own connections, and the generators', waited for TCP's next retry.

**Fix:** A node that an absent peer calls dials it again, and repeats its `Welcome`. A client then does the same for each node that has owed it an answer for a second.

| Seeds 0 to 99 | Of 51 ms or more | Median, ms |
|---|---|---|
| Before | 14 | 45 |
| Without the second sync | 3 | 41 |
| Every link gives up after 100 ms | 1 | 37 |
| Now | 2 | 38 |

So the odds are what they were with one sync. That is no bound: while a bare majority is left, slow syncs in a row can still pass 50 ms, as they always could.
The test's own seed gives 43 ms. Its slow syncs came too early for the fix to help, and have only moved with the other random draws.

**Not chosen:** The short timeout, since a paused node would wake to thousands of handshakes. Two writes at once would end the wait for the one under way, but earlier releases would misread their holes.

**Wrong guess:** The hand-overs, which come 9 s later.

**Test:** That test, as it first was. A script in `tests/bugs/open` runs it on 100 seeds.

**Cost:** One message to each client for each return. A connection that is silent for another reason may be dropped after 1 s, and not 3.

**Why it stays.** Seeds 1 and 6 give 56 and 53 ms. Until a returned machine has caught up it mustn't vote, so an acknowledgement needs all three survivors' disks, and the slowest decides.
Answering sooner would acknowledge rounds that a majority doesn't have. Even with one sync, a write waits for the one under way, and the table's second row shows that this passes 50 ms too.
