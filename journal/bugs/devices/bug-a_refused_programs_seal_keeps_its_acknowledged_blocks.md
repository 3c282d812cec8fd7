# A program's seal that drops rounds dropped the end of an acknowledged block

A model that wrote none of the code found it, testing seals at a user's limit. On 0.3.0 the script ends in an error before it gets so far.

**How it shows.** A program is told that its shot can't be finished, and seals it without having the limit raised. Of 739 acknowledged blocks with 14,781 rounds, 14,777 rounds and 738 outcomes come. With the limit raised first, all do.

**Cause,** partly by reading: a block counts as acknowledged once its measurements are saved, though the converter still holds its last rounds. The seal ends the shot at the log's last round, and forgets the held ones.

**Fix.** The seal first only drops what isn't saved. The converter then goes back to the state in the last saved note, and seals as a run would that had just opened the stream.
Those rounds need room that the limit denies, so a node takes the one batch that seals a hopeless shot. That passes the bound by at most 4 MiB, once for each such shot.

**Nodes of 0.4.0** refuse that batch. The prototype sent it anyway and waited, which by reading would never have ended. Now a refusal says whether the node spares a seal.
If no majority does, `seal` raises an error and loses nothing. Falling back to the old seal would have lost the rounds again.

**`outcome`** must not give a held block's value for a later block that was dropped. The prototype withheld it for every held block. The converter now remembers where each observable's latest block ended.

**The shot's last block** was still cut short, as a tester found. A block is acknowledged with its first batch, and the seal took the state for one in mid-shot: 30,010 of 30,011 rounds came, and no outcome.
The seal now gives all of such a block. Its batch finishes the shot, but keeps the mark of a seal, so that the nodes take it. Not counting the last block as acknowledged would have been shorter, but an ending without rounds of its own would still have cost the block before it one.

**Test:** `tests/devices/test_seals_without_room.py`, `SealOfAHopelessShot`, and the script of this name.
