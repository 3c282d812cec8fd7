# A device keeps one copy of its state

**Problem.** Nine bugs had one cause: a running device knew something that its stream didn't, or kept a second copy that a crash, a seal or Ctrl-C left behind.

**Invariant.** Once all is saved, a running device answers as one that opened the stream again. It interprets only its own acknowledged rounds.
`tests/devices/test_device_reopening.py` opens a stream again after every call, and compares it with an undisturbed device in process.

## Where outcomes live

| Option | Verdict |
|---|---|
| Restore Python's tables on opening | Ctrl-C still falls between C++ and Python. |
| Confirm no update whose outcomes nobody has asked for | A program that never asks for one fills its stream. |
| Save each observable's latest position in the notes and the cursor | Up to 20 bytes for each of 256 observables, where a cursor has 2,048 to spare. |
| **Three bits for each observable in the cursor** | Chosen. The unread notes already name every later block, so they keep their format. |

A seal notes the blocks after its last round too. Otherwise a run that opened again would take an earlier block's outcome for theirs.
Blocks that were never saved are the one difference: a running device says that they were sealed, and a new one has never heard of them.

A program's cursor has a new format number, since c689fd7a would find no uses in it. A device's keeps the old one.

## Whose corrections

| Option | Verdict |
|---|---|
| Let the consumer check its epoch more often | There is still a gap, and `open_producer` fences no consumer. |
| Wait until `depends_until` is acknowledged | A successor's seal shortens the last windows and adds no round, so those pass. |
| **Wait until the producer's acknowledged position has passed the window's full length, or its shot** | Chosen. On one client the acknowledgement comes first anyway. |
