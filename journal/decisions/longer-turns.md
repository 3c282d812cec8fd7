# Longer turns for jobs

## The problem

A turn costs a loop a wake-up, a write to each link and, in a node, two journal frames with a sync each, however little it carries.
In a profile of five nodes with one cell of the big night, the kernel had a third of the nodes' and clients' time, and most of that was switching threads and ringing the disk.

## The choice

A loop whose streams all belong to jobs, and have a clock and no `low_latency`, takes four times its usual period, up to 4 ms. No program waits for such a stream's answers.
Any other stream's batch gives a node its usual period for 3 s, and a loop that had no clock still has none.
