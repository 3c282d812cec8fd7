# A late machine whose history can't be joined is refused

## The problem

A machine that was added after a backup can return with its disk when the restored cluster is already in service. `recover` then adds it. In [two cases](../bugs/recovery/bug-recover_takes_in_a_late_machine_whose_history_had_recoveries.md) it never caught up:
its history had had a later recovery, or it had a move of a stream to machines that no longer have it. `recover` waited 240 s and failed, and the attempt could stop a healthy stream.

## The options

| Option | Verdict |
|---|---|
| Rebuild with the late machine's copy | Tried earlier, and undone. The abandoned history replaced acknowledged shots of the one in service. |
| Never merge histories: the late machine sets its journal aside, and writes it back as an ordinary client | Not built. It would delete about 600 lines of merging. But a client starts a stream at round 0, so it can't bring back one whose first rounds were read and discarded, with its cursor, a program's models or its sets of stripes. Every recovery that now takes a stream from a second copy would depend on it. |
| Let the late machine give its streams new tokens, and then take the catalog in service | Not built. Each would come back as `recovered-ID`, by the rules that exist. It needs a new order, and a change in the journal's replay. It is the next thing to try. |
| **Refuse the machine before it is registered, and name the steps** | Chosen. The cluster in service is never touched. `restore --as` serves the machine's streams in a cluster of their own, and the machine joins with an empty directory. |

**A wrong guess.** That every missed move keeps a machine out. If some present replica is in the new placement too, it learns of the move, and a second `recover` then merges the machine in. A first version refused that too, and failed a control that had passed.

**Another.** That the machine's copy of the catalog shows the move. It takes the catalog in service within a second of starting, and then only its journal does.

## The refusal alone lost shots

A tester who wrote none of it started the machine *after* `machine add` had registered it, as that command says to. All three serving nodes heard of its later recovery, and took their own data for old.
`status` advised `recover`, which rebuilt from the late copy: five acknowledged shots were replaced by the abandoned ones, and a finished job was gone. A late machine that was only in the cluster file did the same, once any node restarted.

| Guard | What happened without it |
|---|---|
| While a catalog serves, a machine that has yet to join, has a later recovery and serves none counts as silent. That is always safe, since a cut link looks the same. | The catalog stopped, even after the machine was switched off again. |
| The log drops a peer's state whose placement follows a recovery that its own catalog lacks. | The replicas in service took the abandoned placement. The stream stopped, and in 2 runs of 4 `recover` then waited in vain for the emptied machine. |
| If no catalog serves, and the newest copy has parted from one that knows none of its holders, `recover` has the operator stop one side. | After a power loss beside the machine, it rebuilt from the late copy. |

**Not chosen:** a check at the late machine's start. It hears nobody if it starts first. Nor the time in a recovery's base, which wraps within weeks, and depends on the clocks.

A first version of the last guard took the side with more disks and a recovery of its own. That missed a last disk, and a whole backup that had resumed by itself.

**What remains.** After a power loss beside such a machine, the catalog waits for `recover`. Histories from before 0.4.0 have no record of their terms, so that guard can't see them part.

## Tests

`a_late_machine_that_cannot_join_keeps_its_streams` and `a_late_machine_with_a_missed_move_keeps_its_streams` follow the steps, and read both histories' shots. `recover_for_a_late_machine_brings_back_no_removed_one` passes now.
The three scripts that ask for the machine to join with its disk still fail.
`a_late_machine_replaces_no_shot_of_the_history_in_service` and its three variants check the guards.
