# After `recover`, two nodes served without a stream's rounds

**Open.** `test_recover_brings_back_what_one_disk_holds[empty]` hung once, in a run of all suites at f1f500d9. It had passed at dccbba20. The test is unchanged.

It wipes nodes 0 and 1, runs `recover`, and writes a third stream. About a second later it restarts all nodes, kills node 2, and reads each stream.

- The first stream was read. The consumer of the second, `late`, opened and then waited for five minutes, in constant talk with both nodes.
- `status` called both nodes `serving`, with no stream catching up. It gave `late` as not closed, with 0 rounds acknowledged and no unread bytes. The other two had their 120 rounds.
- A second consumer opened too, and fenced the first. That ended the test, whose disks were then removed. So nobody saw whether node 2 still had the rounds, or whether its return would have mended it.
- During the recovery, node 2 had logged that it couldn't reach the others, and heard them again within half a second.

A guess: both wiped nodes became voters of that stream without node 2's copy, and `recover` didn't wait for it to spread. Then the stream had one copy, though `recover` had said that the cluster serves.
