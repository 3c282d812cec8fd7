# A device checks and reserves first, and fences last

**Problem.** Three bugs had one cause: opening a device was three separate steps, of which the first fenced. It opened a producer, then a consumer, and then made a side stream for its noise.
Its checks also existed twice: a short form before the fence, which saw only the cursor and the last batch, and the whole after it.

**Invariant.** An opening that is refused has fenced nobody. Of any number that race, one gets both ends.

## Checking

`plan_resumption` holds every refusal that depends on the stream, and changes nothing. It runs twice: before the fence on what the replicas show, and after it on what the new producer found.
Nodes of 0.4.0 already give notes to a client that has no epoch, so this needed no new request.

| Option | Verdict |
|---|---|
| Keep the short check, and add to it | It can't see [0.3.0's unmarked notes](../bugs/upgrades/bug-an_edited_program_misreads_no_whole_batch_of_the_fourth_release.md) behind newer ones. |
| Read the notes once, before the fence | Without the producer's mark, nothing shows that a replica has this history. That is good enough to refuse, but not to resume. |
| **Read them twice** | Chosen. It costs a second pass over the unread batches' notes. If a running device discards them meanwhile, the last batch has to do. |

## Reserving

New noise needs a side stream, and a running device may be using any that exists.

| Option | Verdict |
|---|---|
| Look at the limits first | It races with the user's other streams. |
| Count on replacing a side stream that no unread round names | The running device may name it a moment later, and a lowered limit lets the old one go but not the new one come. |
| Open anyway, and raise the error on the first append | The opening isn't refused, but the user has lost her running device all the same. |
| **Create one more under an unused name, and delete the stale ones after the fence** | Chosen. The catalog enforces the limits in one step. It needs room for one more stream for a moment, which 0.4.0 didn't. |

If all eight names are taken, nothing can be reserved. The opening is refused beforehand if unread rounds name all eight. Otherwise it deletes the stale ones after the fence, and can still fail there if a limit was lowered below what the user holds.

## Racing

| Option | Verdict |
|---|---|
| Replicas grant a cursor's claim only under the latest producer | The first plan. It needs upgraded nodes. And a replica that missed the new producer would still promise the late claim, whose word alone stops the winner. |
| Survey the cursor, win the producer, and then bid | The winner's survey can be older than the loser's, so with a third opener its generation can be lower. |
| **Win the producer, survey the cursor, prove that the producer is still the latest, and bid once** | Chosen. It changes only the client, and costs one more reopening of the log: two round trips with a flush each. |

A newer producer opens after that proof, so its own survey sees at least the same generation. A replica already turns away an opener in a generation that another has opened. So the loser's bid does no harm, however late it comes.
A device's cursor yields to no rival while it opens. Only its producer's fate stops it.

`RacingDevices` runs two to four openers on three or five simulated nodes, with stalled links. It also shows that all can be stopped if the two ends open independently.

Real racers that each brought new noise still all stopped, once in 154 tries of three. The loser deleted a side stream that it had found stale, just as the winner adopted it. The winner then asked the replicas for it for a minute, and failed.
Now a majority's refusal ends that wait, and a device tries again if its side stream has changed since it looked. A deletion that comes later still [stalls the winner](../bugs/devices/bug-a_replaced_runs_set_noise_stalls_no_successor.md).

Three real racers were also all told of a newer producer, once in about 2,500 tries. The simulator had spread their starts over 400 ms. Within 2 ms, 6 of its first 1,000 seeds left no survivor.
By reading: an opener bid above the owner, which stopped it, and then met a rival's higher bid. That refusal showed the owner's write, so the opener took the owner for its successor and yielded. The rival yielded to a third.
Now one that has bid yields only to a write of the greatest generation that it knows. One that has only surveyed yields as before, so a paused opener still spares its successor. Of 45,000 seeds, with starts within 2, 10 and 40 ms, each then had one survivor.
