# Many streams late together

With three of [five machines](five-machines.md) left, 60 to 360 streams were late together every few seconds. Every replica is needed then, so a stall of any node or link shows.
`SEAMGRID_STALL_MS` makes each loop and the journal's thread log their long turns and writes, so that a run on separate machines can tell those two apart.
