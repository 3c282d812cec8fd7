# Many streams late together

With three of [five machines](five-machines.md) left, 60 to 360 streams were late together every few seconds. Every replica is needed then, so a stall of any node or link shows.
`SEAMGRID_STALL_MS` makes each loop and the journal's thread log their long turns and writes, so that a run on separate machines can tell those two apart.

## BBR's pauses

In the last three runs, most spells lasted 0.1 to 0.25 s and struck the streams of one generator or two. Several came again after 10.2 s. Those machines' TCP was BBR,
which keeps only four packets in flight for 200 ms of every 10 s, to measure the round trip. Four packets of 60 KB in a round trip of 5 to 10 ms are about a link's load, 35 MB/s.
Three machines have six such links, and need all of them.

`bench/link_dips.py` sends a steady load over one bare connection. One run of 35 s each. The cells list the delays over 25 ms after the first 3 s.

| Packets, load, round trip | BBR | Reno | CUBIC |
|---|---|---|---|
| 60 KB, 35 MB/s, 6 ms | None | None | None |
| 60 KB, 35 MB/s, 8 ms | 46 ms at 11 s, and 47 at 25 | None | None |
| 1,500 bytes, 8 MB/s, 2 ms | 143 ms at 10 s and at 23, and 144 at 33 | None | None |

Links now choose Reno, which needs no privilege. An earlier run under Reno had shown no gain, but its hosts took up to 42% of a machine.
On five machines that were short of CPU, the two didn't differ. That BBR made the three machines' spells is thus still an inference.
The price is a slower recovery from loss on a long, fast path.

## A new link's first seconds

The same script showed what we hadn't looked for. With packets of 60 KB, a new link was late under all three, with no loss: the receiver's window opens slowly on Linux 7.3. Links are new when a job starts and when a machine returns.

| Reno, 35 MB/s, 8 ms: the worst delay in 3 s | Three runs, in turn |
|---|---|
| The system's window | 9,662, 2,201 and 1,278 ms |
| Opened to 1 MiB at once (`--first_window`; chosen) | Under 25 ms in each |

## What the log showed

One cell of the big night ran on five machines that were short of CPU, under Reno and BBR alike. The three largest kinds of stall in one run, as means:

| Thread and step | Count | Took, ms | Ran | Waited for a core | Page faults |
|---|---|---|---|---|---|
| A socket thread, reading | 4,715 | 30 | 11 | 14 | 2 |
| The journal, writing | 2,131 | 58 | 10 | 9 | 97 |
| The node's loop, on what sockets had read | 2,200 | 23 | 8 | 11 | 1 |

Each turned a short wait into a long one.

- A turn took up to 64 reads of 256 KiB before it wrote any acknowledgement or correction. It now answers every 2 ms. Shorter turns would do that too, but a timeout could then overlook an answer that had come.
  On four overloaded cores, five runs each way showed no clear difference: the p99 of acknowledgements was 49 to 103 ms before and 21 to 111 after. One link there brings a sixth of the bytes.
- A frame over 2 MiB, which is 13 ms of that load, was laid out in fresh memory, copied, and written 2 MiB at a time. So the next was larger still. The buffer now holds 32 MiB.

In a later run on 25 machines, a write that stalled for over 20 ms ran for 0.6 ms and had no page fault.

Two more came from reading, and weren't timed. The cache counts discarded batches, so it covered only 1.7 s of that load, and lost the start of a slow stream's window of 3 s. A stream that holds little now stays in it.
And the scrubber read 2 MB/s of batches that were about to be discarded, in bursts of small reads. A pass now leaves out what is written during it.
