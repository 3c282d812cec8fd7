# Disks that go back unnoticed can lose acknowledged rounds: fixed for copies of files

**Found by:** the authors, who listed it as a limit.

**How it showed:** A disk goes back to a copy under a second old, while the other holder of a round is down. The stream resumes without that round.

**Fix:** [Copied files](bug-a_snapshot_that_is_copied_over_the_data_loses_no_round.md) now show as such, however young, and wait for the absent holder.
[The last write](../log/bug-a_flipped_bit_in_the_last_write_loses_no_round.md) holds nothing that was acknowledged.

**Tests:** The script, and `Misgivings.*`.

## A whole disk that is rolled back

[A witness in memory](../../decisions/suspect-disks.md) shows it until the machine reboots. Across a reboot no fix is possible. Take replicas A, B and C, and two stories that are the same up to a moment t, from which C hears nothing.

1. A round is sent, and A and B save it. Only a minority is cut off, so it must be acknowledged and decoded. Its producer ends, B stops, and A's disk is rolled back to t, with its files' times.
2. No round is sent. A crashes at t, and B stops for good.

In both, A starts at the same time by its clock, and then C hears again. Every bit that A and C can read or receive is the same in both stories, so they act alike.
In the second no disk is harmed and only B stays down, so the earlier rounds must be decoded, and the manual promises that the stream goes on. So it goes on in the first, without the round.

Each way out breaks a premise:

| Way | What it gives up |
|---|---|
| Acknowledge only once C knows too | One silent node stops the stream. |
| Always wait for B after a restart | A majority no longer resumes after a power loss. `resume = "all"` chooses this. |
| Wait only if A's disk says that C was already silent | The same, for a machine that died before the power loss. It also misses a snapshot from just before A noticed. |
| Ask more machines, or the clients | In the stories there are none. Neighbours that did hear A already expose it. |
| Count outside the disk | Across a reboot it needs hardware that we can't assume, and a virtual machine's snapshot takes that back too. |

A replica that gives up committed entries first links its journal into `aside-*`, `recover` names the stream when B returns, and open clients that had seen the lost rounds get an error.
