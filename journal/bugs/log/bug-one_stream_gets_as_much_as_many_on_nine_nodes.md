# Past five nodes, one stream gets less than a colleague's many

**Found by:** measuring, after the fix of [the same fault on three nodes](bug-one_unclocked_stream_gets_as_much_as_many.md). The manual of 0.2.0 promised shares by weight across nodes, whatever the number of streams.

**How it showed, and why:** A stream borrows from at most four machines (`Peers::lenders`), and only while it takes a quarter of its own. So it gets half of five nodes, however many there are.

**What we tried:** More lenders. These are the cores of one stream without a clock and of 27, on nine real nodes of one unit, in three runs each:

| Lenders | On a quiet machine | With more work than cores |
|---|---|---|
| Four, as it is | 2.33/6.05, 2.40/6.22, 2.42/6.27 | 0.50/3.16, 1.05/3.84, 1.08/3.95 |
| Eight | 4.23/4.48, 2.81/5.51, 3.90/4.77 | 0.76/2.99, 1.43/4.58, 1.24/4.02 |
| Eight, each given three times the work | 3.10/5.50, 2.67/5.58, 3.05/5.56 | Not run |

So eight lenders passed the script in two of three quiet runs, and in no busy one. In the simulator, with one seed, we let all other nodes lend. Without a clock the shares were then equal, on nine nodes and on fifteen.
With a clock they weren't, and the cluster did less. These are the units that both users got together, of nine, in five successive seconds:

| Lenders | Units |
|---|---|
| Four | 7.5, 7.3, 7.9, 8.3, 8.2 |
| Eight | 4.9, 6.0, 7.9, 6.8, 8.0 |

We didn't find the cause of that loss. One lead is that the number of lenders also decides how many streams a user may have waiting and still borrow.

**Fix:** None. More lenders gave an uneven gain, and cost streams with a clock their throughput in overload. Using the further ones only for windows without a clock wasn't tried.
Any number only moves the bound: all of a stream's rounds pass through one node, so it can't have half of a cluster of any size.

**Test:** Its script, which is expected to fail.
